# Bug 399: Canceled uploads grew an HTTP/2 connection's window beyond its budget

- **Found by:** The model tester `window`, with `window-http2-canceled-uploads-grow-window`.
- **Symptom:** After 2,000 cancellations the window was 111 MiB, where the limit is 16 MiB.
- **Cause:** net/http returns a reset stream's buffered bytes to the window, and returns them again if the handler then reads them.
- **Fix:** A handler reads nothing after the reset. Since a read can race with it, increments are also capped at the received DATA bytes. The script now measures 16 MiB.
- **Tests:** `TestBodyOfACanceledHTTP2UploadIsDiscarded`, `TestWindowUpdatesReturnOnlyReceivedBytes`.
- **Cost and limits:** Input frames are scanned once more. net/http enforces only its own window, which that race can still grow, against a client that ignores the advertised one.
