# Bug 431: an HTTP/2 PUT with a length but no body stored the empty blob

- **Found by** the model tester `connector`, with raw frames: `content-length: 300000` and END_STREAM on HEADERS got 201.
- **Cause:** net/http sets `ContentLength` to 0 for such a stream, and for a length that it cannot parse.
- **Fix:** 400 if the body is empty and the header is not 0.
- **Test:** `TestHTTP2PutThatEndsBeforeItsContentLengthIsRefused`.
