# Bug 323: A paused instance stalled another for minutes

- **Found by:** The model tester `s3`, with `s3-paused-instance-blocks-key`.
- **Symptom:** Writes of one key were refused for 130 to 200 s, and reads of another bucket took 30 s.
- **Cause:** Each queued transaction of the paused instance got the key's lock in turn and held it for 10 s, while the waiters of the other
  instance filled the pool that reads shared.
- **Fix:** `lock_timeout` removes waiters after 5 s, and only a running instance queues again. Reads and writes have 10 connections each.
- **Test:** `TestS3PausedInstanceBlocksAKeyOnlyOnce`, `TestWritesThatWaitForALockDelayNoRead`.
- **Cost and limits:** At most 10 concurrent transactions per instance instead of 20.
