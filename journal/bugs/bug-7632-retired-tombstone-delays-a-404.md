# Bug 7632: a failed deletion of a retired key delays a 404 (open in part)

- **Found by** a tester of [bug 7301](bug-7301-absence-counts-a-missed-upload.md), in the simulation only.
- **Symptom.** A deletion of a private reference reaches only A, and its writer key is retired before it spreads. While B is down, other readers and another owner's addition get 503 instead of 404.
- **Cause.** The tombstone may be forged, so it is not written back, and only B's answer can refute it. Until then no quorum shares its removals.
- **Fix, for a deletion in the era of the last write.** A node with a private record and an undecided tombstone of the next rank votes as if it had that tombstone (`node/write_back.go`).
  No public rank lies between them, and a refutation restores the private record from an honest shard of the same quorum. So that 404 is final. It adds one lookup in memory to a vote of absence.
- **Open, in a later era.** The tombstone then skips ranks, and no rule on the present votes can decide. C and D show the private record, and A the tombstone, in both of these runs:
  1. A lies, and has forged the tombstone. The private reference is saved, so the gateway may commit no tombstone.
  2. D lies. The reference was published on A, B and D, and its deletion failed. When B returns, the tombstone is refuted and the blob is public again, unless the gateway has committed one.

  So a 404 is either not final, or deletes a saved blob. A fix needs more state: A would keep what a tombstone has replaced until a quorum has that. It changes the index's format, and was not built.
- **Tests.** `TestPrivateBlobIsAbsentBesideAFailedDeletionOfARetiredKey`. `TestPrivateBlobOfAnEarlierEraIsAbsentBesideAFailedDeletionOfARetiredKey` is an expected failure.

## A second review

It is by reasoning only, and nothing was built.

- **Signing the private record again, above the tombstone,** would be harmless in run 1 and make the 404 final in run 2. But a third run has the same votes: the deletion was certified on A, B and D, and D lies.
  The new record would revive a deleted blob. So the proof stands.
- **The format is needed only for restarts.** A could keep one bit in memory per tombstone: that it replaced a private record. Without the bit it would abstain, as now.
  But a tombstone stays on one node until its key is retired only if that node is cut off or down, and one that was down has lost the bit. The bit would also add a rule to every 404, and no model in `test/models` has retired keys.
