# Bug 378: A short suffix or If-Range read through the edge could end without a status line

- **Found by:** The model tester `seek`, with `seek-short-range-gets-no-status`. The rest of bug 514.
- **Symptom:** With the nodes paused, the connection closed after 7 to 10 s without a status line.
- **Cause:** For both forms nginx first reads the slice at offset 0. The requested slice was then a continuation, which cannot be refused.
- **Fix:** A gateway serves every suffix, and every range from byte 1,000,000 with a matching `If-Range`.
- **Test:** `TestEdgePassesOnTheRefusalOfAShortRangeAfterACachedFirstSlice`. `TestEdgeInFrontOfARealGateway` now expects the suffix at the gateway.
- **Cost:** These reads neither use nor fill the edge's cache.
- **A further cost,** which the model tester `suffix` found: on node links of 10 Mbit/s, an uncached suffix or `If-Range` read of 9 MB now gets 503 at its first attempt, as at a gateway (bug 504). In slices it got 206.
  Each refusal takes 0.8 s, and a client that follows `Retry-After` got the right bytes at its fourth or fifth attempt.
