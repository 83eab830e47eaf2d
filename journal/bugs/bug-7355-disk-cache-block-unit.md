# Bug 7355: the disk cache measured free space in the wrong unit

- **Found by** a review of the design, at d74b435e, in the code.
- **Symptom.** None was observed. Where a file system's `f_bsize` exceeds its `f_frsize`, the cache would overestimate the free space, and use its reserve.
- **Cause.** Linux counts `f_blocks` and `f_bavail` in `f_frsize`.
- **Fix.** `getSpace` uses that unit on Linux. The node's store already did, through Pebble.
- **Test.** `TestSpaceIsCountedInFragments`.
- **Cost.** None.
