# Bug 320: damaged inode

- **Found by** the model tester `store`, with `store-damaged-segment-inode`.
- **Symptom.** The node exited at its start.
- **Cause.** One failed stat failed the open of the store.
- **Fix.** The segment counts as missing until stat succeeds.
- **Test.** TestSegmentWithADamagedInodeCountsAsMissing.
- **Cost.** None measured.
