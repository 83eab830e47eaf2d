# Bug 4013: A paused publication got 409 although its object had not changed

- **Found by:** The model tester `lease`, with `lease-s3-expired-lease-answers-409`. The second fix of bug 226 caused it.
- **Symptom:** One of two instances paused for 20 s during `put-object-acl`. It answered `OperationAborted`, which aws-cli does not retry.
- **Cause:** Every ended reservation counted as a change by another request. A withdrawal of a private object left no record that could tell the two apart.
- **Fix:** A withdrawal stores the last uncommitted reference number in the object's details. A publication that has outlasted a lease gets 503, unless its
  object has another reference or that number covers its own.
- **Test:** `TestS3PublicationWithAnExpiredLeaseIsRetryableUnlessItsObjectChanged`.
- **Cost and limits:** One more statement in such a withdrawal, and the JSON field `withdrawn_number`, which 253fbd9 ignores. A withdrawal by 253fbd9 leaves no record, so a
  concurrent publication that has lasted 15 s gets 503, and its retry follows that withdrawal. A publication gets 409 if the catalog cannot be read.
