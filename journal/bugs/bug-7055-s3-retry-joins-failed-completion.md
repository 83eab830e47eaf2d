# Bug 7055: A retried CompleteMultipartUpload got the previous attempt's error

- **Found by:** A developer, after d74b435e.
- **Symptom:** A retry that closely followed a failed completion got the same error, although its cause had ended.
- **Cause:** The completion published its result before it left the map of running ones, so the retry joined it.
- **Fix:** It leaves the map first (9c61cefb).
- **Elsewhere:** Key checks and probes use `singleflight`, which removes a call before it delivers the result. But a request could join a key check that had
  read the key over 5 s earlier, and so outlive its deletion. It now starts another.
- **Test:** `TestRetryOfACompletionDoesNotGetThePreviousError`, `TestRequestDoesNotJoinAnExpiredKeyCheck`.
- **Cost:** None.
