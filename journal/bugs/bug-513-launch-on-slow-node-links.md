# Bug 513 (open): p99 in a launch of large blobs, or on slow node links

- **Found by** a model that repeated the failed variants of [launch.md](../benchmarks/launch.md#variation).
- **Symptom.** `gimbal-lab bench launch --scale 0.25 --duration 20s --set settle=0s`, with one change. The commits alternated on a quiet machine with 32 cores, where
  four clusters ran at once on 8 cores each. Cold ratios for the seeds 11, 12 and 13; "infinite" means that over 1% of the reads were refused:

| Change | 253fbd9 | 765cae5 |
|---|---|---|
| `corpus.median_kb=3000` | **6.2, infinite, 15** | **8.8, infinite, 13** |
| `cluster.link_mbit=10` | 2.38, 1.87, **4.49** | 1.93, 1.46, **4.40** |
| 250 nodes at 5 Mbit/s | **infinite**, 2.68, **infinite** | 1.73, 2.07, 1.47 |

- **Cause.** With a median of 3 MB, the launch's 290 MB do not fit in 200 MB of caches, and the nodes' links are overloaded for as long as it lasts. The run at 10 Mbit/s was not traced.
- **Fix.** Partial: a crowd that fits now settles in the caches, one that does not keeps most of them, and `gimbal prewarm` removes [the first seconds](#the-first-seconds). See [large-launches.md](../design/large-launches.md).
- **Expected failure.** TestLaunchThatExceedsTheCachesKeepsItsLatency.

The fourth cluster repeated the [retry storm on full cores](../design/admission.md), whose refusals once took 2,038 ms: `overload --duration 45s` with blobs of 200 to 400 KB.
That no longer fails. The slowest refusals of 765cae5 took 808, 527 and 824 ms, and every required check held.

## The first seconds

Access logs of seed 13 at 9825d17 correct the cause above. In both cases, every 503 falls in the first 5 s, while the crowd's blobs are fetched for the first time. A larger cache cannot prevent that.
The lab's schedule was replayed through one link with the nodes' total rate, with unlimited caches and no duplicate fetch. The range is from 36% to no cache hits of background reads:

| Peak backlog, ms | Seed 11 | 12 | 13 | Limit of seed 13 |
|---|---|---|---|---|
| `corpus.median_kb=3000` | 218 to 390 | 220 to 307 | 426 to 655 | about 330 |
| `cluster.link_mbit=10` | 316 to 554 | 352 to 494 | 544 to 847 | about 620 |

Without background hits, that model's background p99 for seed 13 is 668 and 839 ms in order of arrival, and about 1,500 with the shortest read first. This is no proof: a scheduler might put the whole backlog on 1% of the reads.

| Trial, seed 13, on a loaded machine | Unchanged | Changed |
|---|---|---|
| 3 MB; filled stripes are never cached, so the caches add up | p99 1,057 ms; 0.638 node bytes per byte | 0.8% failed; 0.611. Not adopted. |
| 10 Mbit/s; the fix of bug 509 | 5.1, 0.8 and 0.08% failed; 2,794, 1,028 and 684 refusals | None failed; 334, 337 and 345 refusals; p99 still 1.5 to 1.8 s |
| 3 MB; the fix of bug 509 | 9.8, 2.8, 0.1, 9.3, 2.1 and 11.6% failed | 0, 0.6, 0.6, 10.8, 1.3 and 4.3%. The other load decides these. |

Five changes of policy and four other orders of service [gained nothing](../design/large-launches.md#other-orders-and-policies) in virtual time. With ideal links in order of arrival, the ratio of `launch-large` is 4 to 5.7.
