# Bug 513 (open): p99 in a launch of large blobs, or on slow node links

- **Found by** a model that repeated the failed variants of [launch.md](launch.md#variation).
- **Symptom.** `gimbal-lab bench launch --scale 0.25 --duration 20s --set settle=0s`, with one change. The commits alternated on a quiet machine with 32 cores, where
  four clusters ran at once on 8 cores each. Cold ratios for the seeds 11, 12 and 13; "infinite" means that over 1% of the reads were refused:

| Change | 253fbd9 | 765cae5 |
|---|---|---|
| `corpus.median_kb=3000` | **6.2, infinite, 15** | **8.8, infinite, 13** |
| `cluster.link_mbit=10` | 2.38, 1.87, **4.49** | 1.93, 1.46, **4.40** |
| 250 nodes at 5 Mbit/s | **infinite**, 2.68, **infinite** | 1.73, 2.07, 1.47 |

- **Cause.** With a median of 3 MB, the launch's 290 MB do not fit in 200 MB of caches, and the nodes' links are overloaded for as long as it lasts. The run at 10 Mbit/s was not traced.
- **Fix.** None was tried. The first case needs more cache or more bandwidth, and both are as in the last release.
- **Expected failure.** TestLaunchThatExceedsTheCachesKeepsItsLatency.

The fourth cluster repeated the [retry storm on full cores](admission.md), whose refusals once took 2,038 ms: `overload --duration 45s` with blobs of 200 to 400 KB.
That no longer fails. The slowest refusals of 765cae5 took 808, 527 and 824 ms, and every required check held.
