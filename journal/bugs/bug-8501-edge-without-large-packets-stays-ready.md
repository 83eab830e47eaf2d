# Bug 8501 (fixed): an edge that lost its large packets stayed ready

- **Found by** the tester of [8336](bug-8336-gateway-without-large-packets-stays-ready.md), at 0699451f.
- **Symptom.** The path from an edge to the gateways drops large packets. Every read gets 503, while `/readyz` answers 200 for over 120 s, or for 5 s after each new connection.
- **Cause.** Syncs are small, and stall only behind a large reply on their connection. A new connection renewed the lease, and so did a gateway that sent no content because it was cut off from the nodes.
- **Fix.** After a connection to any gateway has failed, each gateway pads its replies to syncs by 9 KiB until one arrives. The lease then lapses on such a path. In the tester's script, both edges were unready from second 18 on, and a
  second script was ready again 1 s after the repair.
- **Not chosen.** Counting failed reads, which would also make every edge unready in an overload or an outage of the nodes. A padded sync needs no node, and precedes all reads on the link.
- **Cost.** 9 KiB per gateway after a failure. An edge on such a path now also stops serving its cache, as any edge without a lease does. A gateway of d74b435e does not pad.
- **Loss in one direction.** A path that loses large packets only towards the gateways leaves the edge ready, which is right: readiness covers reads, as at a gateway.
  With 1, 16 and 100 concurrent readers on real processes, all 3,510 uncached reads got 200 during 60 s of that fault, and all 60 uploads got 503 (`edge-loses-large-requests`).
  Padding the requests too would end the lease, and with it those reads.
- **Tests.** `TestEdgeThatLosesLargeRepliesIsNotReady`, and `TestEdgeStaysReadyAfterFailedConnectionsOnASlowLink` for the cost.
