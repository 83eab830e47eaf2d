# A chunked HTTP/1.0 PUT stored the empty blob

- **Found by** the model tester write.
- **Cause:** net/http ignores `Transfer-Encoding` in HTTP/1.0.
- **Fix:** 400 without `Content-Length`.
- **Test:** `TestHTTP10PutWithoutContentLengthIsRefused`.
- **Cost and limits:** none.
