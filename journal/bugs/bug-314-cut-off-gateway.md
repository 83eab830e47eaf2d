# Bug 314: Clients and the edge kept retrying a cut-off gateway

- **Found by:** The model tester `client`, with `client-cut-off-gateway-is-kept`.
- **Symptom:** `get` spent its retry budget, through the edge and with fallback URLs.
- **Cause:** Only a network error selected another gateway.
- **Fix:** The Go client selects the next URL after any retryable refusal but `overloaded`. A gateway that is not ready, or reaches
  neither `f + 1` shards nor a controller, refuses the edge with 502, which nginx repeats on another gateway and counts as a failure.
  Closing the connection instead would make nginx exceed its two attempts, since it does not count one on a reused connection.
- **Test:** `TestRefusalSelectsTheFallbackUnlessItReportsOverload`, `TestEdgeAvoidsAGatewayThatIsCutOff`.
- **Cost and limits:** A gateway that still reaches a controller takes 20 s to become unready. If the controllers and almost all nodes are
  down, a refusal through the edge can take two attempts, 1.6 s, and the edge then skips gateways that could serve from their caches.
