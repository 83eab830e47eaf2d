# Bug 204: Long URLs disabled the gateways at the edge

- **Found by:** The model tester `client`, with `client-edge-long-url-outage`.
- **Symptom:** 30 of 30 reads and 30 of 30 uploads of another client got 503.
- **Cause:** A cache key or redirect overflowed `proxy_buffer_size`, which counts as a gateway failure.
- **Fix:** The buffer has 48 KiB. 32 KiB failed for a path with 6,750 non-ASCII bytes, which the redirect percent-encodes.
- **Test:** `TestEdgeCountsNoLongURLAsAGatewayFailure`.
- **Cost and limits:** 44 KiB more per upstream request.
