# Bug 314: Clients kept retrying a cut-off gateway

- **Found by:** The model tester `client`, with `client-cut-off-gateway-is-kept`.
- **Symptom:** `get` spent its retry budget, through the edge and with fallback URLs.
- **Cause:** Only a network error selected another gateway.
- **Partial fix:** The Go client selects the next URL after any retryable refusal but `overloaded`.
- **Test:** `TestRefusalSelectsTheFallbackUnlessItReportsOverload`.
- **Cost and limits:** The edge still routes to a cut-off gateway. The script was not rerun.
