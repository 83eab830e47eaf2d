# Bug 7790: a failed deletion erases a pair, and its tombstone is then lost (open)

- **Found by** `TestRandomFaultsWithLayouts/731135` at 1740bc73, which does not fail in every replay. It was shown in the simulation only. d74b435e has it too.
- **Trace.** D misses an upload, and cannot repair it yet. A deletion reaches only E, and gets 503. E loses power, and C takes over its slot without its index.
  F is rolled back. C then reports that the blob cannot be rebuilt, and a read gets 503.
- **Effect.** The report is right. The other shards still call the blob live, and one sliver is left after one lost disk. So the deletion has taken effect in part:
  reads get 503 instead of 200 or 404, although the blob may have been read after the deletion failed. Only a blob whose last live reference a client tried to delete is affected.
- **Cause.** The collector erases a pair for a tombstone that no other node has. Index syncs read only owners and voters, and a release offers only the records of pairs.
  So a former owner drops that tombstone with its index, and the erased pair counts as one more failed shard until it is repaired.
  [Seed 219439](../design/simulation.md) had the same cause, and was put down to the simulated operator.
- **Wrong guess.** That the blob was deleted, and C had only not yet merged the tombstone. In the test it never does, and in a replay that went on after the report, four nodes reported the loss after all faults had ended.
- **Remedies, not built.**
  - The collector erases a pair only once a quorum has the tombstone. That removes the cause, but needs a call to the holders for each batch of deletions, and a rule for full disks, which need the space to store records.
  - A source hands over its tombstones before it drops its index. That does not help while the source is down, and the floor must admit those tombstones.
- **Test.** `TestFailedDeletionOnAFormerOwnerLeavesNoLostBlob` is an expected failure. It failed in 10 of 10 runs, also on d74b435e.
  `TestBlobSurvivesAMissedUploadAHandoverAndADiskLoss` has the same faults without the deletion, and passes on both.
