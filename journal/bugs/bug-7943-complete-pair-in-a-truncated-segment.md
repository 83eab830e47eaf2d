# Bug 7943 (open in part): a complete pair of a deleted blob stays in a truncated segment

- **Found by** a tester, as the remainder of [bug 7357](bug-7357-truncated-segment-keeps-deleted-content.md).
- **Symptom.** A file in `lost+found/` kept the pairs that awaited their erasure at a restart, and whatever a stalled copy added later. `gimbal status` reports the file until the operator deletes it.
- **Cause.** The index describes neither.
- **Fix.** The scan that finds the truncated pair now verifies and lists the complete ones too. The store erases one when an import would have no use for it:
  - The node has an intact copy under a live record.
  - The collector would erase it: the index is fresh, no record retains the blob, and a quorum has its removals. The cluster must also never have had a loss,
    after which a tombstone of one reference does not show that the blob has no other.
- **Tests.** `TestPairThatAwaitedItsErasureAtARestartLeavesLostFound`, `TestPairOfAStalledCopyStaysInLostFoundUntilItIsRebuilt`, `TestDeletedPairLeavesLostFoundUnlessTheClusterHasHadALoss`.
  The first was the expected failure. It now gives the store the collector's confirmation, and the third runs the collector.
- **Cost.** The scan reads the whole file. Each remaining pair takes about 130 bytes of memory, and two index reads a minute until the file is deleted.
- **What remains.** A pair stays if the node has no record of its blob, as after it has released the slot, or if the cluster has had a loss or began before losses were recorded. The node then cannot tell it from the last pair of a saved blob.
  For a released slot the owners could tell, as they do for `gimbal import`. That was not built. `TestReleasedPairThatAwaitedItsErasureAtARestartLeavesLostFound` is the expected failure.
