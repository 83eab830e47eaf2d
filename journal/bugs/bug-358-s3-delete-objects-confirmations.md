# Bug 358: DeleteObjects failed midway if six of its keys were written meanwhile

- **Found by:** The model tester `bucket`, with `bucket-delete-objects-exhausts-confirmations`.
- **Symptom:** 503 "The client's connection did not acknowledge the start of the response", without any fault.
- **Cause:** The caller was confirmed again for each changed key, and a request has six confirmations.
- **Fix:** Changed keys are deferred to a further round, which takes one confirmation. Once no more keys than confirmations remain, each is
  confirmed with its key locked. Reporting a changed key as deleted without deleting it was rejected: the deletion cannot be ordered before a
  write with `If-Match`, or before an ACL change.
- **Test:** `TestS3DeletesManyObjectsThatAreReplacedMeanwhile`.
- **Cost and limits:** A key that changes in all six rounds gets the error `OperationAborted` in the result, and is not deleted.
