# Bug 7790: a failed deletion erased a pair, and its tombstone was then lost

- **Found by** `TestRandomFaultsWithLayouts/731135` at 1740bc73, which does not fail in every replay. It was shown in the simulation only. d74b435e has it too.
- **Trace.** D misses an upload, and cannot repair it yet. A deletion reaches only E, and gets 503. E loses power, and C takes over its slot without its index.
  F is rolled back. C then reports that the blob cannot be rebuilt, and a read gets 503.
- **Effect.** The report was right. The other shards still called the blob live, and one sliver was left after one lost disk. So the deletion had taken effect in part.
- **Cause.** The collector erased a pair for a tombstone that no other node had. Index syncs read only owners and voters, and a release offers only the records of pairs.
  So a former owner dropped that tombstone with its index. A new owner with such a tombstone likewise let its source release the pair.
  [Seed 219439](../design/simulation.md) had the same cause, and was put down to the simulated operator.
- **Wrong guess.** That the blob was deleted, and C had only not yet merged the tombstone. In the test it never did.
- **Fix.** Both now wait until the accepted owners of `2f + 1` shards durably have every removal of the blob, in one epoch (`gc/erasure.go`, `antientropy/removal_confirmation.go`).
  That is a certificate's quorum, so every later index sync finds them. An expired record of a later generation counts as a removal too. A source that keeps its pair also offers its tombstone to the owner.
  A removal below the floor may have been dropped, so an owner counts for it if it has no record that it replaces.
- **Tests.** `TestFailedDeletionOnAFormerOwnerLeavesNoLostBlob`, `TestFailedDeletionOnANewOwnerReleasesNoPair`, `TestPairIsErasedOnlyAfterItsPresentRecordsAreConfirmed`.
  The kept pairs also kept the tombstones of `TestFloorLateTombstoneIsFinalAfterA404`, which then missed the mutation `floor-drop`. The simulated liar now confirms erasures, so it detects that again.
- **Cost.** Each node asks the owners of a partition once per batch of deleted blobs, with up to 1,024 records per call. Its limit of 200 such calls a second caused
  [bug 8120](bug-8120-erasures-wait-for-each-partition.md). After a single deletion, content stays about 250 ms longer.
  If a node that acknowledged a deletion is down, and another has not merged the tombstone, the content stays until the next index sync. Processes of d74b435e answer the call, without its fsync.

| Rejected by reasoning | Why |
|---|---|
| A source hands over its tombstones before it drops its index | It costs no call, but a tombstone is also lost if its writer key is retired before it spreads. |
| Count an owner that has neither the tombstone nor the live record | `f` liars, `f` shards that missed the upload and the node itself would be a quorum. |
| The gateway tells the owners of its certificate | It would save the calls only for a blob's last reference, and a node that misses the message needs them anyway. |
