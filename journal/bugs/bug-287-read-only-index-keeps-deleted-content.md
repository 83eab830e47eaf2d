# Bug 287: a store with a read-only index erases nothing in a segment with a damaged pair

- **Found by** the model tester `extentmap`, with `extentmap-zeroed-pair-stops-erasure-after-restart`. The fix of bug 182 extended it from read errors to zeros.
- **Symptom.** The scrub dropped a pair that ended in zeros, and the node restarted on a full disk without its reserve. The pairs of 4 of 4 other, deleted blobs remained after 330 s.
- **Cause.** Key `n` omits every segment with an unreadable pair, so that the next start salvages it. A store with a read-only index cannot, and erases nothing in such a segment.
- **Tried and undone.** `n` kept the size if the index listed all those pairs as lost, as it does zeroed ones. The script passed, but after a rollback the stale size let the node remove a returned file: [bug 191](bug-191-stale-size-removes-returned-segment.md).
  It would first need a read-only store that distrusts stale sizes, which is untried.
- **Rejected, by reasoning.** Erasing the extents of deleted pairs in every segment that awaits a salvage. Its file may have been replaced, and hold other pairs at those offsets.
- **Tests.** The expected failures are `TestReadOnlyIndexErasesBesideAZeroedPair`, `TestReadOnlyIndexErasesBesideAnUnreadablePair` and `TestReadOnlyIndexErasesADeletedZeroedPair`.
  `TestReadOnlyIndexKeepsAnUnreadablePairBesideAZeroedPair` guards against a loss.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). The index lists each unreadable pair, and zeros are ordinary damage, so no start needs a salvage and a read-only store erases as usual. The three expected failures pass.
