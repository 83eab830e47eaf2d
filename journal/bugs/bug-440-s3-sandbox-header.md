# Bug 440: Two S3 responses lacked the sandbox policy

- **Found by:** The model tester `s3`, as a lead that another model reproduced.
- **Symptom:** `/_healthz` had no `Content-Security-Policy`. By the code, the request limit's `SlowDown` lacked it too, and `Retry-After`.
- **Cause:** versitygw answers both before any middleware of its caller.
- **Fix:** The middleware answers them itself.
- **Test:** `TestS3RefusesParametersThatItWouldIgnore/sandbox_of_the_health_check`.
- **Cost and limits:** The refusal of a request that is not valid HTTP, which has no stored content, still lacks the header.
