# Bug 7208: one gateway's wrong clock refused signed tokens at every edge

- **Found by** two testers, at 5ebfcd10: `core-gateway-clock-fails-edge-tokens` and `clients-one-gateway-clock-refuses-tokens`.
- **Symptom.** A gateway whose clock was 10 minutes off answered valid tokens with 503, and each edge did so for a fifth to over half of its reads.
- **Cause.** A token had to be valid by both the wall clock and the nodes' time. An edge took both from whichever gateway had answered last, and added its own wall clock.
- **Fix.** If the two differ by over 2 s, the median of `2f + 1` shards decides tokens, and edges get only that. A forward step of the wall clock may be a suspension, which the sample has missed,
  so it keeps both bounds until the next sample, which now follows within 1 s. An edge keeps a reply that knows the time for 7 s against those that do not. `ttl` still counts from the later clock, so no blob expires early.
- **Cost.** If the clocks of more than `f` shards are behind, an expired token is accepted for that long, as an expired blob is served. It used to get 503.
- **Tests.** `TestQuorumOverrulesAWrongWallClockUnlessTheMachineMayHaveBeenSuspended` and `TestEdgeKeepsTheTimeBesideAGatewayThatDoesNotKnowIt`.
