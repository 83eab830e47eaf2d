# Bug 7751 (open): A current S3 catalog gets 503 throughout an outage that has interrupted its checkpoint

- **Found by:** A tester, after d74b435e, with `third-s3-restart-during-outage`. It is a cost of the fix of [bug 7005](bug-7005-s3-unverified-catalog-serves.md).
- **Symptom:** Two of four nodes crashed while an instance replaced its checkpoint, and three instances were then restarted. None served a read during the outage of 75 s, in 2 of 2 runs. All recovered with the nodes.
  If the outage began after the checkpoint, the first instance served within 35 s. Instances that keep running are not affected.
- **Cause:** The catalog names a checkpoint before the cluster stores it. Without certificates, only a read of its blob confirms a catalog, and that blob does not exist.
- **Possible fix:** Not tried. A checkpoint's name follows from its predecessor's, so an instance could store it before it names it. See also [bug 7526](bug-7526-s3-catalog-with-unstored-checkpoint.md).
- **Test:** `TestS3ServesReadsAfterAnOutageHasInterruptedItsCheckpoint`, an expected failure.
