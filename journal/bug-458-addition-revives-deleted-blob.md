# Bug 458: a delayed addition of a reference revived a deleted blob

- **Found by** the model tester `commit`, with `commit-add-reference-revives-deleted`. A gateway paused for 3 s during one owner's `POST /references`, while another owner deleted the only reference.
  4 of 97 blobs got 404 and then 200.
- **Cause:** only the lookup checked that the caller could read the blob, and the commit lock covers only the new reference.
- **Fix:** an addition whose lookup is older than 1 s repeats it instead of signing. It does so once, since it could otherwise never finish on a slow network.
- **Test:** `TestAdditionDelayedBeforeItsSignatureDoesNotReviveADeletedBlob`.
- **Cost:** an addition that takes more than 1 s to reach its signature starts again once.
- **Open** (`TestAdditionDelayedAfterItsSignatureDoesNotReviveADeletedBlob` is its expected failure): the deletion can finish within that second, during a second delay, or between the signature and the commit.
  Nodes cannot refuse the late record, for the reason in [bug 450](bug-450-extension-revives-expired.md): they cannot tell it from an addition that was certified before the deletion.
  A lock on the readable reference would close the first case; it was not tried.
