# Bug 431 (open)

An HTTP/2 PUT with a `Content-Length` but no body stores the empty blob.

**Found by** the model tester `connector` at 253fbd9. The cause is from reading the code.

- Promises: R6, D6. Minor: shown with raw frames, not with a stock client. Bug 419 has the same result with another cause.
- Trigger: an HTTP/2 PUT with `content-length: 300000` and END_STREAM on HEADERS is certified as the empty blob, instead of getting 400.
- Control: one byte of body gets `malformed`.
- Cause: net/http sets ContentLength to 0 for such a stream, and internal/gateway/write.go:94-103 does not compare it with the header.
- Fix: answer 400 if the Content-Length header differs from r.ContentLength.
- Repeats: the script exited 1 in 2 of 2 runs, and its control 0 in 1 of 1, at 253fbd9. The cause is from reading the code; the fix is untried.
