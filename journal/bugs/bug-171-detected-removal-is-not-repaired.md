# Bug 171: a sync finds a segment removed, and its pairs stay indexed

- **Found by** the model tester `unlink`, with `unlink-detected-removal-is-not-repaired`.
- **Symptom.** An upload failed on a removed active segment, yet 35 s later the cluster was `healthy` and `at-risk` was empty. After the same fault on two more nodes and a restart, the earlier blobs got 503.
- **Cause.** A failure of `checkFileLinked` only fails the write and seals the segment. Reads use the cached descriptor, so only the scrub drops the pairs.
- **Fix.** `syncSegment` calls `markDamaged` after that failure. That costs one check of the segment's pairs. Nothing else was tried.
- **Test.** `TestSyncThatFindsItsSegmentRemovedReportsTheEarlierPairs`.
