# Bug 474: Through the edge, a wrong digest in a declared trailer got 201

- **Found by:** The model tester `probe`, with `probe-edge-drops-digest-trailer`.
- **Cause:** nginx discards trailers, and forwards a chunked body that has arrived whole with `Content-Length`. net/http then leaves `Trailer` among the headers,
  which the gateway did not check.
- **Fix:** It checks that header too. Undeclared trailers are bug 475.
- **Tests:** `TestEdgeRefusesADeclaredDigestTrailer`, `TestDeclaredDigestTrailerThatAProxyDiscardedIsRefused`.
- **Cost:** None.
