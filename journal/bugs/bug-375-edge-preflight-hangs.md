# Bug 375: A paused gateway held a CORS preflight behind the edge

- **Found by:** The model tester `slice`, with `slice-edge-preflight-hangs`.
- **Symptom:** With one of three gateways paused, a page's `fetch` with a token had no answer after 40 s.
- **Cause:** The fix of [bug 502](bug-502-edge-paused-gateway.md) left OPTIONS with the writes, which have 10 minutes and no failover.
- **Fix:** OPTIONS is routed like HEAD.
- **Test:** `TestEdgeRepeatsAPreflightThatAPausedGatewayHolds`.
- **Cost:** An OPTIONS request with a body above 1 KiB gets 413.
