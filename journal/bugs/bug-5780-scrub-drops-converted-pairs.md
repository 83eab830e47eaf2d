# Bug 5780: the scrubber drops converted pairs

**Effect.** `gimbal layout set` lost certified blobs without any fault, in either direction. On four nodes with 44 blobs, the nodes logged 20 "dropped a damaged pair", and
one blob lost all four shards. No release has the lean layout.

**Cause.** The scrubber lists a partition's pairs once, and reads them at 2 MiB/s. If a conversion has emptied a listed pair's segment by then, `OpenPair` follows the index to the
new pair. `readSingleGroup` then read that pair at the offsets of the old layout, got a checksum mismatch or EOF, and dropped it. All nodes convert and scrub the same blobs in about
the same order, so they dropped the same ones. `handleDamage` did translate the offsets, but only for a reader that was opened before the segment's removal.

**Why the tests missed it.** `TestReaderFollowsAConvertedPair` keeps the old segment alive. The scrubber starts 20 s after a node, and passes over small test data at once. Repair
hides the drop of a few shards, and no check counted the drops.

**Fix.** Both paths call `locateRuns`. Every other caller of `OpenPair` takes its offsets from the reader's own layout. Test: `TestOutdatedPairListDropsNoConvertedPair`.
