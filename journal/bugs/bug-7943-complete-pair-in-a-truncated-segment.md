# Bug 7943 (open): a complete pair of a deleted blob stays in a truncated segment

- **Found by** a tester, as the remainder of [bug 7357](bug-7357-truncated-segment-keeps-deleted-content.md).
- **Symptom.** A file in `lost+found/` keeps the pairs that awaited their erasure at a restart, and whatever a stalled copy adds later. `gimbal status` reports the file until the operator deletes it.
- **Cause.** The index describes neither.
- **Why it stays.** Erasing those by the node's records was rejected without a trial: after a loss, a tombstone of one reference does not show that the blob has no other, and the file may have its last pair.
- **Test.** `TestPairThatAwaitedItsErasureAtARestartLeavesLostFound`, an expected failure.
