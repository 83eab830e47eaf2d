# Bug 449: gimbal-s3 did not count recovered panics

- **Found by:** A model, from the code. No request is known that panics.
- **Symptom:** The 500 was missing from `gimbal_s3_requests_total` and the request log.
- **Cause:** versitygw recovers a panic outside the handlers that call the observer.
- **Fix:** A handler that does not return is logged and counted as `InternalError`.
- **Test:** `TestRecoveredPanicIsCountedAsAnInternalError`, with an injected panic.
- **Cost and limits:** The label does not name the operation.
