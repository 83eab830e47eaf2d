# What the bug fixes cost together

`gimbal-lab bench launch --duration 24s --set settle=0s` for the seeds 8601 to 8603. The two commits alternated on a quiet machine with 32 cores.
Every required check held, and no read failed.

| Measure | 253fbd9 | 8f3ab53 |
|---|---|---|
| Cold ratio | 1.58, 1.39, 1.36 | 1.46, 1.36, 1.37 |
| The same in the first 20 s | 1.76, 1.40, 1.43 | 1.49, 1.42, 1.40 |
| Upload of the corpus of 4.3 GB, s | 32, 23, 23 | 25, 27, 25 |
| CPU time of the whole run, s | 1,643, 1,368, 1,430 | 1,482, 1,522, 1,478 |

Reads are unchanged. The median upload takes 9% longer, which is within the release's range.

The lab's disks were in memory, so this misses the fsyncs of bug 150's fix. With 400 ms added to each fsync, the model tester `mount` saw the median
DELETE take 2.5 s instead of 0.8 s, in one run on a loaded host. Each bug's own file has its other costs.

## At bcf6e7b

The same command for the seeds 8901 to 8903, on another machine, not alternating. Every required check held, and no read failed. The cold ratios were
1.55, 1.36 and 1.76, and 1.76, 1.36 and 1.89 in the first 20 s. The corpus took 62 to 68 s to upload. A whole run took 161 to 166 s and 2,201 to 2,346 s of CPU time.
253fbd9 took 152 to 153 s and 1,965 to 1,998 s on a more contended host. The cause of the difference was not examined.

## At ac1601a and 0cc0340

No separate machine was available. The same command ran on the development machine; `*` marks runs beside other test suites, which disturb them unevenly.

| Seed | Commit | Cold ratio | First 20 s | Failed reads | Corpus upload, s | CPU time, s |
|---|---|---|---|---|---|---|
| 8951* | 253fbd9 | 0.83 | 0.73 | 0 | 42 | 1,458 |
| 8951* | ac1601a | **Failed** | **Failed** | 2.85% | 53 | 1,788 |
| 8952* | 253fbd9 | 0.09 | 1.15 | 0 | 37 | 1,474 |
| 8952* | ac1601a | 1.61 | 1.76 | 0 | 35 | 1,656 |
| 8951 | 0cc0340 | 1.17 | 1.16 | 0 | 30 | Not recorded |
| 8953 | 0cc0340 | 1.36 | 1.40 | 0 | 31 | Not recorded |

The failed run refused reads with 503, each within 1 s, and sent no wrong byte. Its control's p99 was 144 ms, against 23 ms on the idle machine, where the same seed passed.
The other suites' load is the likely cause, but that was not traced.

`gimbal put` of new random files to a default `gimbal up`, alternating, on that busy machine:

| Files | 253fbd9, s | ac1601a, s |
|---|---|---|
| 1,000 of 200 KB | 3.8, 3.2, 2.9 | 5.4, 5.1, 6.4 |
| 8 of 100 MB | 3.0, 3.1, 2.8 | 4.0, 3.4, 4.8 |

So the median took 70% and 34% longer. Which fixes cause that was not examined.
