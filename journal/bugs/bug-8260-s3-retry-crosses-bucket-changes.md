# Bug 8260: An SDK's retry took effect twice across a change of its bucket

- **Found by:** A tester, with `hunt-clients-s3-retry-crosses-bucket-changes`.
- **Symptom:** After a lost response, a retried DeleteObjects deleted the object of a bucket that had been created again, and a retried PutObject brought a deleted object back as public. Retries of CreateBucket, DeleteBucket and PutBucketCors undid later calls.
- **Cause:** The record of an invocation was named by the bucket's ID, and the operations on buckets stored none.
- **Fix:** The record is named by the bucket's name, and each change of a bucket stores one in its transaction.
- **Tests:** `TestRetriedDeletionSparesTheObjectOfANewBucketWithTheSameName`, `TestRetriedChangeOfABucketUndoesNoLaterOne`.
- **Cost:** Up to three more statements in each change of a bucket.
