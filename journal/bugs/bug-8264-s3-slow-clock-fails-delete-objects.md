# Bug 8264: An SDK with a slow clock could not delete a recent key with DeleteObjects

- **Found by:** A tester, with `hunt-clients-s3-slow-clock-fails-delete-objects`.
- **Symptom:** With a clock 120 s slow, each call got 200 with the key among its errors, and the object stayed.
- **Cause:** Only a retry shows a clock's offset, and an SDK does not retry the error of one key.
- **Fix:** After all keys, the request gets 503 if one was refused for its date and the SDK has an attempt left. The retry skips the deleted keys by their invocation records.
- **Test:** `TestS3DeleteObjectsSucceedsWithASlowClock`.
- **Cost:** One retry of the whole request.
