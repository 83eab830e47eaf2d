# Bug 260: content that is deleted while its segment is missing stays in it

- **Found by** the model tester `unlink`, with `unlink-deletion-while-segment-is-missing`.
- **Symptom.** A segment was moved away for 30 s between two scrub passes, and one of its three blobs was deleted. The returned file kept 3.6 MB of that plaintext, also after a restart.
- **Cause.** `eraseExtents` discards the extents of a missing file. `saveErasedBytes` then records them as erased, so no start sweeps the segment.
- **Open.** `TestPairDeletedWhileItsSegmentIsMissingIsErasedAfterItsReturn` is its expected failure. No fix has been tried; the store could keep the extents while the segment has live pairs.
