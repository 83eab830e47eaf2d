# Bug 7751: A current S3 catalog got 503 throughout an outage that had interrupted its checkpoint

- **Found by:** A tester, after d74b435e, with `third-s3-restart-during-outage`. It was a cost of the fix of [bug 7005](bug-7005-s3-unverified-catalog-serves.md).
- **Symptom:** Two of four nodes crashed while an instance replaced its checkpoint, and three instances were then restarted. None served a read during the outage of 75 s, in 2 of 2 runs.
- **Cause:** The catalog named a checkpoint before the cluster stored it. Without certificates, only a read of its blob confirms a catalog, and that blob did not exist.
- **Fix:** That of [bug 7526](bug-7526-s3-catalog-with-unstored-checkpoint.md): a checkpoint is stored before it is named.
- **Test:** `TestS3ServesReadsAfterAnOutageHasInterruptedItsCheckpoint`.
