# Bug 452: The edge evaluated preconditions differently from a gateway

- **Found by:** The model tester `slice`, with `slice-edge-if-unmodified-since`.
- **Symptom:** Any `If-Unmodified-Since` got 412. A range past the last slice got 416 instead of 304 or 412. `If-Modified-Since` turned the 304 of `If-None-Match` into 200.
- **Cause:** Without `Last-Modified`, nginx takes a response as modified, where RFC 9110 ignores the condition. It evaluates none for a slice with status 416.
- **Fix:** nginx cannot remove a request header from its own filters, so these combinations bypass the cache.
- **Rejected:** A constant `Last-Modified`. Clients would send it back in `If-Range`, which gateways do not accept.
- **Test:** `TestEdgeEvaluatesPreconditionsLikeAGateway`.
- **Cost:** These requests reach a gateway even for a cached blob. `If-None-Match` alone, and a range with a matching `If-Match`, still use the cache.
