# Bug 7051: An overtaken upload got 200, and rclone deleted the key

- **Found by:** A tester, at d74b435e, with `limit-rclone-deletes-overwritten-key`. It is the remainder of bug 3030.
- **Symptom:** Another client overwrote a key during rclone's upload. The upload got 200, rclone found the other object, and deleted the key as corrupt.
- **Cause:** An overtaken unconditional upload, copy, completion or part succeeded without effect.
- **Fix:** It gets 503, unless the key or part has the same content, headers and visibility. This replaces the special check of a copy's source. See [the design](../design/s3-retries.md).
- **Test:** `TestOvertakenUploadSucceedsOnlyIfTheKeyHasItsObject`. The tests in `s3_write_order_test.go` and `order_test.go` that expected that 200 now expect 503, and
  `TestS3ConcurrentOverwritesSucceedAndLeaveOneReference` uses the SDK's retries.
- **Cost:** A write waits up to 2 s for earlier ones of its key on the same instance (`TestQueuedWritesCommitInTheOrderOfTheirSequences`). Other concurrent writers of one key need retries,
  and a slow upload can exhaust them beside frequent fast ones.
