# Bug 288: a failed sync during a salvage keeps deleted content

- **Found by** the model tester `extentmap`, with `extentmap-failed-sync-keeps-deleted-content`.
- **Symptom.** After an index loss, one `fdatasync` of a segment failed with an injected `EIO`. The pairs of 4 of 4 deleted blobs remained in that file after 330 s.
- **Cause.** The fix of bug 189 treats the file as unreadable, so none of its pairs is indexed or erased until the next start. The node now logs that.
- **Why it stays open.** This is reasoning; nothing was built. Undoing that fix would bring back a loss of data. A second sync can succeed although the first has lost pages,
  so the salvage would have to verify each pair past the page cache, which is untried.
- **Test.** `TestDeletedContentLeavesASegmentWhoseSyncFailedDuringItsSalvage` is an expected failure.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). A file whose sync fails during a salvage is set aside and reported. Test: `TestSegmentThatASalvageCannotSyncOrReadIsSetAside`.
