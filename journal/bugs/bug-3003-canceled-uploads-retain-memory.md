# Bug 3003: The body of a canceled HTTP/2 upload stayed on the heap for 2 minutes

- **Found by:** The model tester `window`, with `window-http2-canceled-uploads-retain-memory`.
- **Symptom:** 3,000 cancellations left 1,177 MiB of live heap.
- **Cause:** The error response set a deadline on the closed stream. net/http never stops that timer, which references the stream and its unread body.
- **Fix:** A closed stream gets no deadline, and the body is closed after the handler, which covers a race with the reset. The script now measures 5 MiB.
- **Tests:** `TestBodyOfACanceledHTTP2UploadIsDiscarded`, `TestResetHTTP2StreamGetsNoDeadline`.
- **Cost:** None.

It first had the number 400, which belongs to another section.
