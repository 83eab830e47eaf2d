# Bug 3008: the gateway did not enforce its HTTP/2 windows

- **Found by** a model, as a lead. On a real gateway with a slow spool disk, 60 uploads that ignored flow control raised the resident memory to 904 MiB.
- **Cause:** the fix of [bug 393](bug-393-http2-read-waits-for-upload.md) advertised 192 KiB, but net/http checks DATA against its own window of 16 MiB.
- **Fix:** the gateway closes a connection whose DATA exceeds an advertised window. The same run peaks at 157 MiB.
- **Test:** `TestDataBeyondAnAdvertisedWindowClosesTheConnection`.
- **Cost:** such a client gets no GOAWAY with the reason.
