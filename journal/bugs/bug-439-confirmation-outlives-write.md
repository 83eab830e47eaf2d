# Bug 439: the check of a client's presence outlived its write

- **Found by** a model's reading of the fix of bug 101. It was reproduced in a unit test only.
- **Cause:** a cancelled write returned before its tasks had ended. `ConfirmPeer` could then write a byte of the status line to the connection during the response.
- **Fix:** a failed write waits for that task. It ends with the write's context, or at its write deadline of 5 s.
- **Test:** `TestCancelledWriteWaitsForItsConfirmation`.
