# Bug 8261: A conditional S3 write that had committed ended with 412

- **Found by:** A tester, with `hunt-clients-s3-retried-conditional-write-gets-412`.
- **Symptom:** An upload with `If-Match` committed and got 503. Its retry got 412, so a compare-and-swap loop applied its change twice.
- **Cause:** The precondition was checked against the call's own commit, before its invocation was looked up.
- **Fix:** A failed precondition is ignored if an attempt of the call has committed. The retry then only finishes that attempt, like any other.
- **Test:** `TestRetryOfACommittedWriteDoesNotFailItsPrecondition`.
- **Cost:** One more query before a 412.
