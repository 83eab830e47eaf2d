# Bug 7272: the documented restart failed reads through edges

- **Found by** a tester, at d74b435e (`use-rolling-restart-fails-edge-reads`).
- **Symptom.** About 4% of the uncached reads got 503 while two gateways restarted in turn.
- **Cause.** The edge was still in its dial backoff for the first gateway when the second stopped. It had also removed that gateway, which the leader does not list while it is stopped. The script still failed with only the backoff fixed.
- **Fix.** An edge's requests dial past the backoff; only its probes obey it. Such a gateway is selected only when no other is left. An unlisted, unreachable gateway is kept for 10 minutes.
- **Cost.** While all gateways are down, an edge dials each as fast as the dials fail, one at a time per connection.
- **Test.** `TestEdgeReadsFromAGatewayAsSoonAsItHasRestarted`.
