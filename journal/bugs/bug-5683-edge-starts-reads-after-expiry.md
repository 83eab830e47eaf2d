# Bug 5683: an edge's identity extended every signed token by 24 hours

- **Symptom.** A thief with an edge's identity could read any blob within a token that had expired in the last 24 hours, such as one from a proxy's log. A genuine edge never did.
- **Cause.** The gateway believed the age that the edge stated for its request.
- **Fix.** A gateway accepts the token from an edge until a minute after `exp`. If a response is still running at `exp`, the edge obtains a ticket: a writer key's signature of the token and the blob ID, which every gateway
  accepts for 24 hours. A response that ends before `exp` costs only a timer. The key of the leases would be cheaper, but a gateway that starts without a controller lacks it.
- **Tests.** `TestGatewayChecksTheSignedTokenOfAnEdge` and `TestResponseOfAnEdgeOutlivesTheGracePeriod`.
