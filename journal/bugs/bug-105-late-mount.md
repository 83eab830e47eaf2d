# Bug 105: late mount

- **Found by** the model tester `store`, with `store-late-mount-overwrites-segments`.
- **Symptom.** A mount under running nodes lost 5 of 5 blobs.
- **Cause.** Files were created by path, replacing existing ones.
- **Fix.** The node checks the identity of its data directory before each open or change, and exits if it differs. A new segment never replaces a file.
- **Test.** TestNewSegmentNeverReplacesAFile, TestGuardAcceptsAWipedDirectoryAndRefusesAReplacedOne.
- **Cost.** Two stat calls per operation on a path. For files other than new segments, check and operation are not atomic.
