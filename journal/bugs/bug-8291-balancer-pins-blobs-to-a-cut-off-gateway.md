# Bug 8291: a cut-off gateway made its share of the blobs unreadable behind a balancer

- **Found by** a tester, at 0699451f, with `hunt-clients-balancer-pins-blobs-to-cut-off-gateway`.
- **Symptom.** Every retry reached the same gateway and got 503, for 7 to 9 of 20 blobs.
- **Cause.** Both files hash a read to one gateway, and repeat no 503. A gateway that reaches no process stays ready, since it cannot tell that from an outage.
- **Fix.** The files send `X-Balancer`. A gateway that lacks the policy or is not ready then answers 502 instead of 503 `unavailable`, which they repeat at another. With that header `/readyz` needs the policy too,
  without which the gateway serves nothing. nginx treats a deletion like a read, and hashes no other write.
  The hash also kept writes at a paused gateway (`hunt-clients-nginx-pins-writes-to-paused-gateway`); with only a random choice, 6 of 16 deletions still failed.
- **Rejected.** Repeating every 503 would multiply overload, and nginx would avoid all gateways after reads of one lost blob.
- **Test.** `TestCutOffGatewayTellsOnlyABalancerToTryAnother`, `TestLoadBalancerRecipesMoveDeletionsFromAPausedGateway`. The script shows the failover.
- **Cost.** In an outage of the whole cluster, nginx answers 502 with `Retry-After` instead of 503.
  nginx has no health check, so any other write that it sends to a cut-off or paused gateway fails, and the client's retry goes to a random one.
