# Bug 451: a cancelled upload counted as overload

- **Found by** the model tester `race`, with `race-cancelled-upload-degrades-health`. Twenty cancelled HTTP/2 uploads made an idle cluster `degraded`.
- **Cause:** the wait for an upload slot reported a cancelled request as `ErrOverloaded`.
- **Fix:** it returns the request's own error, which counts as 499.
- **Test:** `TestCancelledUploadIsNoOverload`.
