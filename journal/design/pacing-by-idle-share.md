# Pacing by idle cores and remaining bytes

## Problem

Handover and repair often ran at the [pacer's](background-pacing.md) minimum of 64 KB/s, whatever remained ([bug 6181](../bugs/bug-6181-slow-repair-on-saturated-cores.md)). A trace of each pacer, once a second, showed five causes.

| Scenario | Trace | Cause |
|---|---|---|
| `handover-cores` | 5.6 MB of 830 in 25 s. The sources reported 0.3 to 5 ms, and the receivers' baseline was 0.01 to 0.04. | The receiver compared its sources' delay with its own baseline, which a standby node lacks. |
| The same | The rate fell from 0.35 to 0.06 MB/s in one sample, and rose by at most a factor of two a second. | The delay varies tenfold at a constant load, and each high sample lowered the slow rate. |
| `rebuild` | The first 14 s filled the cores and moved little. | Each of 13 new owners queried 63 shards for each blob: 819 calls, where its decode takes about 60. |
| `launch` | The pacer was idle. Both receivers got 0.3 MB/s each from one slow source. | That source holds a tenth of the data at a tenth of the rate, and so takes ten times the line-rate time. |
| The fleet | The median receiver had 20 MB/s of credit at the end, and all together took 7.5 Gbit/s. | **Wrong guess: jitter.** Reads leave the 100 sources 8.6 Gbit/s, so the limit is 16 s, not 9. The rest is a start of 5 s and a tail, probably of slow sources. |

## Changes

1. **The sender relates its delay to its idle cores.** It reports at most 1 ms times the target idle share over the current one. The target is 0.4 of the idle share without background work, and at least 8%.
   The receiver's baseline and its variable target are deleted. The frame is unchanged.
2. **The baseline needs no pause.** It stays between the mean utilization and the part of it that the reads' messages explain. Without work those are equal.
3. **A high sample lowers the limit, not the rate.** Work starts at 512 KB/s a thread. A starved minimum rises to that after 4 s, doubling in 2 s; it was half of it after 10 s, doubling in 5.
4. **The minimum is the remaining bytes over the time** until three quarters of the deadline. That replaces the pacer's urgency, which rose with time alone, from half of the deadline on.
5. **Whole copies and conversions wait** while pairs are pending, except those of a slow source. They were 15% of a fleet receiver's bytes, and asked 22 connections for credit where a source has one.
6. **A shared decode queries only incomplete slots.**
7. **A source that reports a slow link keeps only its lean pairs.** The others are rebuilt from symbols, at 1.2 times their size, unless `--slow-source-timeout` is set.

| Rejected, or tried and changed | Why |
|---|---|
| A fixed target of the utilization | By arithmetic, 85% gives the work 40% of the idle cores at 75% of reads, and raises a lightly loaded cluster's p99 most. Not run. |
| A target of a third of the idle share, and no cost for small messages | The epoch's polls and claims raised the baseline from 0.54 to 0.66, and `rebuild` had a ratio of 3.08. |
| A write counts as four reads | In the model, work kept 5% of the idle cores after the reads had doubled. |
| Small messages count, without `idleCost` | A standby node's polls held its baseline at 0.28 instead of 0.70. |

## Results

**Each figure is one run,** on 5 cores of a shared machine, at a fifth of the size (`handover-cores`: half). Builds did not alternate, and steal time was under 1% unless given.

| Scenario, seed | Build | Result | Idle links; cores used, % | p99 and control, ms |
|---|---|---|---|---|
| `handover-cores` at 70 to 73%, 7861 | 81d8f49, `full` | 13 MB in 25 s | 0.5; 23 | 40, 30 |
| | ae6c52f4 | 5.6 MB in 25 s | 0.3 | 55 |
| | Changes 1 to 5, first form | All 830 MB in 16.5 s, of which 6 are the start | 43; 26 | 61, 44 |
| | Without `idleCost`; 9% of steal time, so the cores were 93% busy | 16 MB in 25 s | 0.7; 20 | 222, 64 |
| | All changes; also 9% of steal time | 384 MB in 25 s | 13; 28 | 122, 247 |
| `rebuild`, 40 s, 7862 | 81d8f49, `full`, seed 7861 | 735 MB restored | 35 | 472 |
| | ae6c52f4 | 193 MB | 42; 36 | 71, 43 |
| | Changes 1 to 5, first form | 210 MB | 49; 42 | 91, 40 |
| | And 6 | 354 MB | 58; 49 | 101, 41 |
| | And the target of 0.4 | 323 MB | 54; 49 | 90, 54 |
| `rebuild-node`, 35 s, 7866 | ae6c52f4; 8% of steal time | 57 MB | 22; 42 | 123, 97 |
| | Changes 1 to 7; 3% | 110 MB; worst ratio 2.5 | 47; 66 | 121, 105 |
| `launch`, line rate 15.6 s, 7861 | Changes 1 to 5; 1% | 125 of 193 MB in 55 s, then 0.6 MB/s | 29 | 65 |
| | And 7; 3% | Complete in 47.6 s | 48 | 74 |
| `handover-links`, 7865 | Changes 1 to 7; 2% | 1.27 times the line-rate time | 84 | 17, 29 |

At full size on 32 cores, with changes 1 to 7 but without `idleCost`. No read of a test run failed.

| Scenario, duration, seed | p99 and control, ms | Ratio | Handover or repair |
|---|---|---|---|
| `rebuild`, 35 s, 5 GB, 7872 | 43, 23 | 1.83, 1.93 | 593 of 3,164 MB; 52% of the idle cores |
| `launch`, 20 s, 7873 | 29, 21 | 1.37 | 76% of the idle links |
| `launch`, 75 s, 7871; **26% of steal time** | 624 | | The median receiver in 1.66 times the line-rate time; the last unfinished at 2.5 |
| `churn`, 25 s, 2 GB, 7874 | 40, 33 | 1.14, 1.20 | 12 s; 39% of the idle capacity |
| `busy-cores`, the launch's 20 s, 7870; 6% of steal time | 50; the control run is void | | 65% of the idle links |
| The same without change 7 and without steal time | 45 | | 62% |

### Alternating with 8a09fbe5

A tester ran 6c185480's pacer and 8a09fbe5 alternately, on 5 cores of a loaded machine. The builds differ in more than the pacer. Runs are in order, and no read failed.

`handover-cores --scale 0.5 --duration 20s`, seed 8061, on 4 cores, with 1.25 GB and a fixed 1,150 reads/s. The handover is 424 MB.

| Build | Control's cores, % | Steal, % | p99 and control, ms | Ratio | Restored MB |
|---|---|---|---|---|---|
| New | 73 | 0.3 | 72, 521 (disturbed) | | 208 |
| 8a09fbe5 | 68 | 2.0 | 60, 48 | 1.26 | 8 |
| New | 69 | 0.8 | 115, 63 | 1.82 | 191 |
| 8a09fbe5 | 64, so void | 2.7 | 59, 33 | 1.80 | 6 |
| New | 64, so void | 0.6 | 58, 36 | 1.64 | All, in 11 s |
| 8a09fbe5 | 64, so void | 1.8 | 51, 38 | 1.33 | 5 |
| New | 72 | 3.6 | 189, 375 (disturbed) | | 286 |
| New, with a deadline of 6 s | 67 | 11.5 | 320, 44 | **7.24** | All, in 17 s |
| 8e48343f, 3 cores, 909 reads/s, 25 s | 78 | 3.4 | 142, 76 | 1.87 | 21 |

`busy-cores --scale 0.25 --duration 28s`, with 0.6 GB. The ratios are those of the first 20 s, for background and cold reads.

| Seed | New: ratios; steal, %; restored MB | 8a09fbe5: the same |
|---|---|---|
| 8064 | 2.52, 2.09; 2.2; 204 | 3.87, 3.68; 9.2; 28 |
| 8065 | **3.24, 3.43**; 1.9; 331 | 1.87, 2.19; 0.1; 247 |
| 8066 | **3.40, 3.47**; 5.6; 238 | 15.1, 12.4; 22, so void; 12 |

So `handover-cores` moves at least 20 times as much within the promise, but still about 1 MB/s in one run at 78%. **`busy-cores` misses the promise in two of three runs** ([bug 5740](../../README.md#known-issues)).
In the only pair with little steal time, the new build is worse, and uses 62% of the cores against 50%. That may be a regression, which needs a quiet machine to confirm.

## What stands in the way

- **`launch` misses its ratio of 2.** The slow source's lean pairs are 14% of its bytes, and take 1.4 times the line-rate time if it serves no read. Decoding them would move three times the receiver's share.
- **A lean rebuild is slower than 81d8f49's in `full`,** with 26% of the lost bytes in 40 s against 41%, at a fifth of the p99. It moves 3.2 bytes for each restored one, against 1.2. A node's profile has 30% in writes of 8 KB, and under 1% in decoding.
- **The start takes about 6 s** from 0.5 to 60 MB/s, which is a third of `handover-cores` and nothing in an hour.
- **Above 92% of the cores** without the work, it gets only its minimum: 0.5 to 2 MB/s a thread, or what the deadline needs.

## Costs

A rebuild that cannot meet the deadline, as a lean zone's at Vanterra, no longer yields cores in the epoch's first half either. Links and disks still put reads first. With a deadline of 6 s, the ratio above was 7.24.
The last quarter of every epoch is unpaced on a node that lacks any pair of its slots, also for its copies of announced slots.
A moved slot gets its whole copies only after the receiver's other slots, so its small blobs are read from slivers for longer.
