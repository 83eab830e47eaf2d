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

## After a release or a loss

A pair stayed at first if the node had released the slot, or the cluster had had a loss or began before losses were recorded.

- **Fix.** A node without a role in the partition asks its owners (`MethodCheckEndedBlobs`). Each applies the rule above to its own index, and the node erases the pair once the owners of `2f + 1` shards agree in its epoch.
  That also covers the truncated pair. The rule now shares its code with the import's: a blob needs a record that is no reservation, and after a loss a later deletion of all references.
- **Why this loses nothing.** No owner calls a blob without a record ended, and `f + 1` of those shards are honest. A record that reaches the node's own index voids the answer.
- **Tests.** `TestOnlyTheDeletedPairOfAReleasedSlotLeavesLostFound` has a lying owner and a failed upload. The others are `TestDeletedPairOfAReleasedSlotStaysInLostFoundUntilAQuorumAnswers`,
  `TestOnlyADeletionOfAllReferencesErasesInLostFoundAfterALoss` and `TestRecordThatFollowsTheOwnersConfirmationKeepsAPairInLostFound`.
  `TestReleasedPairThatAwaitedItsErasureAtARestartLeavesLostFound` was the expected failure. It required the erasure without any evidence, and now gives the store the confirmation.
- **On real processes** (`store-released-slot-keeps-deleted-pair`), the pairs of 8 deleted blobs left the file of a drained node after 398 s, and those of 12 live ones stayed.
- **Cost.** Until the file is deleted, the node asks about some 4,000 blobs a minute at most. An owner of d74b435e refuses that call, which only postpones the erasure.

## What remains

- **A deletion of single references after a loss.** The indexes are the same whether or not the loss took another reference, and then the file may have the blob's last pair. An import cannot tell either.
  `TestPairOfADeletedReferenceLeavesLostFoundAfterALoss` is the expected failure. The same holds if the node was down until the tombstone was dropped.
- **A linked file** ([bug 8140](bug-8140-erasure-follows-links.md)). Its bytes are also those of the other path, which may be a backup or a listed segment. Replacing the link by a copy without the pair would erase no byte from the disk,
  and would lose what a stalled copy still writes. The erasure resumes when the other link is gone: `TestEndedBlobLeavesALinkedFileInLostFoundOnlyWithItsOtherLink`.
