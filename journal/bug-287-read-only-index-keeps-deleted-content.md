# Bug 287: a store with a read-only index erased nothing in a segment with a damaged pair (partly open)

- **Found by** the model tester `extentmap`, with `extentmap-zeroed-pair-stops-erasure-after-restart`. The fix of bug 182 extended it from read errors to zeros.
- **Symptom.** The scrub dropped a pair that ended in zeros, and the node restarted on a full disk without its reserve. The pairs of 4 of 4 other, deleted blobs remained after 330 s.
- **Cause.** Key `n` omitted every segment with an unreadable pair, so that the next start would salvage it. A store with a read-only index cannot, and erases nothing in such a segment.
- **Fix.** `n` keeps the size if the index lists all those pairs as lost, as it does zeroed ones. A writable start still salvages the segment, for its unexplained bytes.
- **Tests.** `TestReadOnlyIndexErasesBesideAZeroedPair` fails without the fix and passes with it. `TestReadOnlyIndexKeepsAnUnreadablePairBesideAZeroedPair` guards against a loss. The script passes.
- **Cost.** None. No format changes.
- **Still open,** until the index is writable: a segment with a pair that was dropped for a read error, and the bytes of a deleted zeroed pair itself, which only a sweep erases.
  The expected failures are `TestReadOnlyIndexErasesBesideAnUnreadablePair` and `TestReadOnlyIndexErasesADeletedZeroedPair`.
- **Rejected, by reasoning.** Erasing the extents of deleted pairs in every segment that awaits a salvage. Its file may have been replaced, and hold other pairs at those offsets.
