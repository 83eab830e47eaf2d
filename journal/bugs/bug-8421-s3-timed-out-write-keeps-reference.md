# Bug 8421: An S3 write that reaches the cluster after its timeout keeps its reference

- **Found by:** A tester of [bug 7942](bug-7942-signed-url-reads-interrupted-s3-write.md), with `check-s3writes-timed-out-write-keeps-reference`.
- **Symptom:** An instance is paused for over 30 s while its upload is on the way to a gateway, and the write gets 503. After the client's retry, a deletion and `purge`, a signed URL still reads the content.
- **Cause:** Another instance had ended the pending write and deleted its reference, which the upload then added. The failed write released its reference only if it was still pending.
- **Fix:** A failed write queues its reference unless the key's row names it.
- **Test:** `TestFailedWriteQueuesItsReferenceAgainAfterItsTimeout`.
- **Cost:** One more query for a failed write.
- **Remainder:** Only `prune` found such a reference if its instance then also crashed, which is [bug 8560](bug-8560-s3-late-write-survives-a-crash.md).
