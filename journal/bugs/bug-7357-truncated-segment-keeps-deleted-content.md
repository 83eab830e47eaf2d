# Bug 7357: a truncated segment kept deleted content in `lost+found/`

- **Found by** a tester, as the remainder of [bug 255](bug-255-returned-segment-keeps-deleted-content.md). It was a row of `docs/limits.md` at d74b435e.
- **Symptom.** A segment lost its last byte. The node copied its intact pairs, and set the whole file aside. So all of them outlasted their deletion until the operator deleted the file.
- **Cause.** The store erased nothing in an unlisted file, since that may be an unfinished copy or another store's.
- **Fix.** The store remembers each pair that it deletes or replaces by a copy, until it has erased it. In an unlisted segment it erases exactly those, before it sets the file aside.
- **Why this loses nothing.** Bugs 170, 180 and 186 erased bytes that they could not explain. Here the index has durably recorded the deletion or the copy, and the first block at that offset has that pair's checksum,
  read through the descriptor that erases it. No byte beside the pair is written. A pair that was dropped as damaged stays, and so does a salvaged one, whose record may be lost.
- **Tests.** `TestTruncatedSegmentIsSetAsideWithoutDeletedOrCopiedPairs`, `TestObsoletePairsAreNotErasedInAnotherFile`, `TestDamagedPairIsNotErasedInAnUnlistedSegment`.
  `TestTruncatedSegmentKeepsItsPairsAndIsSetAside`, `TestCopyOverASegmentIsSetAsideWheneverItStalls` and `TestTruncatedSegmentSurvivesAPowerLossAtEveryWrite` required every pair to be in `lost+found/`.
  They now require that of the pairs that the store has dropped, and that it can read each of the others.
- **Cost.** 24 bytes for each pair that awaits its erasure.
- **The pair that was cut** stayed at first. The store now finds it in each segment in `lost+found/` whose size has been constant for 5 minutes, and erases it once the node has that pair again or only tombstones of its blob.
  No import can use it, so this loses nothing even after a declared loss. It costs one background scan of each such file per start.
  The tests are `TestTruncatedPairLeavesLostFoundAfterItsDeletion` and `TestTruncatedPairStaysInLostFoundUntilItIsRebuilt`. Complete pairs are [bug 7943](bug-7943-complete-pair-in-a-truncated-segment.md).
