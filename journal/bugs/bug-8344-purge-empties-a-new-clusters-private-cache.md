# Bug 8344: the first purges removed all private content of a young cluster's disk cache

- **Found by** three tests of the simulation, which failed after the fix of [bug 8332](bug-8332-lease-outlives-an-unrecorded-loss.md).
- **Symptom.** About a minute after an edge's start, its disk cache lost its private files, though nothing was deleted.
- **Cause.** In a cluster with fewer epochs than the leases' window, the first two purges required the feed to be complete from epoch 0. Since that fix, a table starts at epoch 1, which looked like a gap.
- **Fix.** The purges start at epoch 1 at the earliest.
- **Cost.** None.
- **Tests.** `TestDeletedContentLeavesTheDiskCacheWithinMinutes`, `TestExpiredContentLeavesTheDiskCacheWithinMinutes`, `TestDeletedContentLeavesTheDiskCacheAfterATableHasOverflowed`, all unchanged.
