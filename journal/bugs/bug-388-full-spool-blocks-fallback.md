# Bug 388: a gateway with a full disk kept its clients from a healthy fallback

- **Found by** the model tester `connector`, with `connector-full-spool-blocks-fallback`. `gimbal put` and PutObject failed after 30 s.
- **Cause:** the refusal had the code `overloaded`, after which a client keeps its gateway.
- **Fix:** an upload that would not fit even after all others had ended gets `unavailable`.
- **Test:** `TestUploadThatCannotFitTheSpoolIsNoOverload`.
- **Cost:** the Go client treats that attempt's outcome as unknown.
