# Bug 168: an old index erased salvaged pairs

- **Found by** the model tester `segment`, with `segment-old-index-erases-salvaged-pairs`.
- **Symptom.** After a rollback of `index/`, a node salvaged newer pairs, erased them, and kept them indexed.
- **Cause.** A restart reuses the number of the highest segment if that was removed. The old index's dropped pairs made their extents garbage in the new file.
- **Fix.** With an old index, the store discards those garbage lists. It salvages each such segment, and each without an indexed pair, and later sweeps them.
- **Test.** `TestOldIndexKeepsThePairsOfAReusedSegmentNumber`.
- **Cost.** A start with an old index also reads the segments in which pairs were deleted since.
