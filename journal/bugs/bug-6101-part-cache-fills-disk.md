# Bug 6101: the part cache takes the space that an upload needs

- **Found by** a PutObject of 90 MiB into a `--dir` of 100 MiB, beside an unfinished upload of 30 MiB. It got 500 twice, with "no space left on device".
- **Cause.** The cache shrank only after a part was added, and once a second.
- **Fix.** A request or a completion announces its size before it writes, and the cache subtracts that from the free space.
- **Test.** `TestS3PartCacheChangesNoOutcome/object_that_needs_the_space_of_the_cache`, which needs root, and `TestPartCacheLeavesRoomForFilesThatAreBeingWritten`.
