# Bug 7552: The write queue made rclone delete an overwritten key again

- **Found by:** A tester, after d74b435e, with `retest-s3-queue-makes-rclone-delete`. The queue of bug 7051 caused it.
- **Symptom:** Another client overwrote a key during rclone's upload of 1 s. Both writes got 200, and rclone deleted the key as corrupt, in 2 of 16 and 9 of 40 uploads.
- **Cause:** The later write waited for rclone's, and committed directly after it, which raced with the HEAD by which rclone verifies an upload.
- **Fix:** A request whose `User-Agent` names rclone is not queued, so it is overtaken, gets 503 and is retried. No key of 48 was deleted then.
  A shorter queue delay would only narrow the race, and without the queue concurrent writers need retries.
- **Test:** `TestNoWriteWaitsForOneOfRclone`.
- **Cost and limit:** rclone and the writers beside it need retries. An overwrite that arrives between rclone's upload and its HEAD has the same result on any S3 server; `--s3-no-head` prevents it.
