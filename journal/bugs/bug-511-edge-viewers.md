# Bug 511: Viewers that seek through the edge delay other reads

- **Found by:** A model, with `gimbal-lab bench viewers --edge`.
- **Symptom:** The p99 of other reads rose 9 to 74 times.
- **Cause:** Every concurrent miss wrote its own copy of a 16 MiB slice. In one run of 30 s nginx wrote 16 GB, and its workers were
  mostly blocked in the disk's write throttle (`rq_qos_wait`).
- **Partial fix:** `proxy_cache_lock` with a timeout of 0 lets one request write the slice, and the others pass through. The same run wrote 1.5 GB.
- **Test:** `TestEdgeWritesOneCacheFileForConcurrentMisses`.
- **Second partial fix:** A seek made nginx read and discard its slice up to the position, 8 MiB on average. [Bug 514](bug-514-edge-seek-hangs.md) ended that.
- **Result:** On a quiet machine, the ratio is below the limit of 3 in all nine runs of the last section. It still misses the target of 1.25.
- **Tried:** `aio threads` with `aio_write` was worse in both of two runs. Smaller slices for seeks were not tried again: a gateway would
  treat them as small reads, and refuse them in the middle of a download.

`bench viewers --scale 0.25 --set settle=0s --edge ...` on 32 cores that other clusters shared, at load averages of 20 to 310. The ratios
follow that load, so they need repeating on a quiet host. The target is 1.25.

| Duration, seed | Before | After |
|---|---|---|
| 30 s, 9511 | 56; 17 reads timed out in a second run | 2.1, 2.5 |
| 30 s, 9512 | | 1.6 |
| 60 s, 9511 | 47 | 5.1, 1.5 |
| 60 s, 9512 | | 14, 14 |
| 60 s, 9513 | | 12, 16 |

No read failed and no viewer was cut off in the runs after the fix. With a `tcp_rmem` of 1 MiB instead of 512 KiB, the ratios were 94, 2.1 and 2.2,
and the first of those runs cut off two viewers.

The same command for 30 s, alternately with and without the fix of bug 514. The load average at the end of each run is in parentheses.

| Seed | Without | With | No edge |
|---|---|---|---|
| 9511 | 41 (45) | 7.7 (57) | |
| 9512 | 31 (142), 31 (72) | 37 (226), 2.0 (46) | 2.9 (77) |
| 9513 | 15 (76) | 3.9 (91) | 2.2 (81) |

The run at a load average of 226 refused 63% of the streams and cut off one. That the host's load caused this is inferred: no other run refused or cut off any.
One run of the expected failure, beside the edge's other tests, gave 19.

## On a quiet machine

The same command for 60 s. The two commits of the first rows alternated. No viewer was cut off or refused.

| Commit, cores | 9511 | 9512 | 9513 | 8811 | 8812 | 8813 |
|---|---|---|---|---|---|---|
| 253fbd9, 8 | 209 | 354 | 4.3 | | | |
| 77c9750, 8 | 1.63 | 1.53 | 1.73 | | | |
| be6725e and 9825d17 in turn, 32 | 1.37 | 1.68 | 1.40 | 1.31 | 1.87 | 1.31 |

So the high ratios after the two fixes needed a host whose cores and disk were shared. The expected failure is removed, since the scenario itself measures the ratio.
