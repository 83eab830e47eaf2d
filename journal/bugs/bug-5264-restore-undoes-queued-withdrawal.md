# Bug 5264 (fixed): Restoring a backup of 81d8f49 undoes a withdrawal that it had queued

- **Found by:** A model's review of the S3 restore, before its release.
- **Symptom:** An object was withdrawn after the backup, and within `--deletion-delay` of the loss. After the restore it was public by key and by ID. 81d8f49 repeated such a withdrawal.
- **Cause:** Its public reference was still live. The test of this promise, `TestS3RestoreKeepsAQueuedWithdrawal`, had been ported only for the new grants.
- **Fix:** A private reference of the same write with a higher number shows the withdrawal.
- **Test:** `TestRestoreKeepsAWithdrawalThatTheEarlierReleaseHadQueued`.
