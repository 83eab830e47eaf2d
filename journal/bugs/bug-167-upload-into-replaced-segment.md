# Bug 167: a node acknowledged pairs in a replaced segment file

- **Found by** the model tester `segment`, with `segment-upload-into-replaced-file`.
- **Symptom.** After a copy was renamed over an active segment, later uploads got 201 and were lost at the next restart.
- **Cause.** The sync checked only that the path exists.
- **Fix.** It also compares the inodes. A mismatch fails the write and seals the segment.
- **Test.** `TestPairInAReplacedSegmentIsNotAcknowledged`.
- **Cost.** One `fstat` per sync. After a mismatch the node refuses writes until its next disk probe, within 2 s.
