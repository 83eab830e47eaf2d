# Bug 7050: An SDK's retry deleted a later object, or published a replacement

- **Found by:** A tester, at d74b435e, with `connector-retried-deletion-deletes-new-object` and `limit-retried-publication-publishes-replacement`.
- **Symptom:** While the cluster refused writes, a deletion or publication committed and got 503. Another client wrote the key. boto3's retry deleted or published that object.
- **Cause:** Each attempt was a new write with a new sequence. Uploads, copies and withdrawals had the same fault.
- **Fix:** Rules 1 and 3 of [the design](../design/s3-retries.md).
- **Test:** `TestS3RetryUndoesNoWriteThatFollowsItsFirstAttempt`, and the `TestRetried…` tests of the catalog.
- **Cost:** One query and one row per write of an SDK, kept for 24 hours; not timed. A publication whose first attempt fails before its commit gets 409 if the key
  was replaced, or its ACL set, shortly before the call.
