# Bug 5285: An edge reset a private stream 10.5 s after its token's revocation

- **Found by:** Revoking a token during slow downloads. A gateway reset its response after 1.1 s.
- **Symptom:** No further byte was sent, but the response stayed open beyond the promised 10 s, and asked two gateways every second.
- **Cause:** The token was checked only when a stripe was written. The gateways refused the next stripe, and the edge retried that like an outage.
- **Fix:** A response also checks its access before each attempt to fetch a stripe.
- **Test:** `TestRevocationOfItsTokenPromptlyEndsAnUncachedPrivateStreamOfAnEdge`, which failed without it.
