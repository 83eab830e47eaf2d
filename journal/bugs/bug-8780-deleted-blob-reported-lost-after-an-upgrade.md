# Bug 8780 (open): after an upgrade, a stale node reports a deleted blob as lost

- **Found by** the simulation's sweep at 611c7015, in 9 of 2,000 seeds, such as 61170352. It was not tried on the real programs. d74b435e passes the test.
- **Symptom.** A blob from before the upgrade is deleted. A node misses that, cannot sync its index, and needs a pair of the blob. It logs that the blob cannot be rebuilt. No data is lost. In one seed the blob had expired, and the node's clock was set back.
- **Cause.** Since the fix of [bug 7471](bug-7471-unrecorded-loss-counts-as-none.md), a helper's lack of such a record is no evidence. A helper with a tombstone reports the same lack as one with an empty index.
- **Why that fix stays.** The test passes without its condition, but a returned disk then loses saved blobs.
- **Not tried.** Reporting the lack only if the helper has no tombstone that ends the requester's record.
- **Test.** `TestStaleNodeReportsNoLossOfADeletedBlobFromBeforeTheUpgrade` is an expected failure. The same for a later blob passes.
