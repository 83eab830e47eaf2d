# The revocation feed (model-tested)

The invariant was checked on paper first, which gave [bug 5340](../bugs/bug-5340-liar-confirms-leases-alone.md) and [bug 5341](../bugs/bug-5341-wait-for-a-lease-fails-a-read.md). No random run found either.

## Simulation and fault check

| Run | Result |
|---|---|
| `TestFeedUnderRandomFaults`, 84 seeds, before the fixes | Passed. |
| The new `TestEdgeUnderRandomFaults`, seeds 53400 to 53939, with the fix of 5340: all faults of `TestRandomFaults` behind an edge | Passed; 80,144 hits rested on a lease. A table that revokes nothing fails 4 of the 6 default seeds. |
| `gimbal-lab check`, seed 5341, 7 minutes, before the fixes | 49,925 requests and no violation. Its edge is too near to ask for leases, and 24 of its epochs last about a minute. So this build asked at any distance and had a window of 240 epochs: 3,997 checks confirmed a lease, and 63 refused one. |
| `check --upgrade-from` 81d8f49, gateways first, seed 5342 | 13,574 requests and no violation. |

## Real processes

7 shards, 4 gateways and an edge behind a proxy that adds 80 ms, on a loaded machine; each row once. Seven leased blobs of 20 KB to 12 MiB were deleted, one with `all=true`; one was then stored as private
and one with a `ttl` of 2 s. Two of them had running responses. No blob was served after its expiry.

| Fault | Last 200 after the deletion | Reads of other blobs |
|---|---|---|
| None | 4 s | All hits |
| The collector is paused for 2 minutes, without a controller | 8 s | All hits |
| The collector is cut off | 9 s | All hits |
| The first three gateways are killed | 7 s | All hits |
| Two rotations, and `f` nodes wiped | 3 s | All hits |
| All gateways are cut off from the nodes | 23 s; the slow client of a running response saw its reset after 46 s | Hits, then 503 |
| The edge restarts without a controller | None | One miss each |
| The edge is paused for 61 s, or while 9,000 deletions overflow the only partition | None after it resumed | 503 until its first sync, then one miss each |
| The edge is paused for 10 s, while all other processes restart | 12 s | 503 until its first sync, then hits |

S3 objects that were withdrawn, deleted or replaced got 404 by ID within 11 s. Beside two gateways of 81d8f49, one of them the first, two new ones kept reading copies and served no deleted blob.

## Not tested

Steps of the real wall clock and a suspended machine were only checked on paper; the simulation skews the clocks that decide expiry. Lying nodes ran on real processes only in the fault check.
