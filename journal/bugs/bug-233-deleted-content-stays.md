# Bug 233: deleted content stays on disk

- **Found by** the model testers `read`, `history`, `write` and `store`, with `read-copy-survives-deletion`, `history-copy-after-delete`, `write-deleted-copy-remains` and `store-deleted-content-stays`.
- **Symptom.** 54 of 60 blobs that were deleted right after their upload kept their unencoded copy, as did some after a rotation. A restarted node kept deleted pairs for 10 minutes.
- **Cause.** A copy could be written after the tombstone. Only the current owner of a slot removed copies. After a restart, each recent pair with a tombstone passed for a pending upload.
- **Fix.** The node checks the index after it writes a copy, removes copies with their slot, and checks all copies at its start and when the removal queue overflows. A pair from before a restart waits for a commit only during the first 30 s of the process.
- **Test.** TestCopyIsRemovedAtOnce, TestPairFromBeforeARestartIsRemovedAtItsDeletion.
- **Cost.** One index lookup per copy at a start. If a node restarts during the upload of a deleted blob and the commit takes over 30 s more, the gateway sends that pair again. Not measured.
- **Rejected.** Comparing the generations of the tombstone and the pair: the tombstone may be of another reference.
