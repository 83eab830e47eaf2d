# Bug 8336: a gateway that lost its large packets stayed ready

- **Found by** a tester, at 0699451f, with `hunt-core-gateway-without-large-packets-stays-ready`.
- **Symptom.** The path from one gateway to the nodes drops packets above 1,500 bytes. Every uncached read gets 503, while `/readyz` answers 200.
- **Cause.** Readiness rested on small exchanges over a connection of their own.
- **Fix.** A gateway also counts as cut off while its probes, which share the connections of reads, fail for all but `f` shards of partition 0, and another gateway passes its own. Without that last condition, a tester made every gateway unready by saturating their shared link. The script gets 503 after 27 s. An edge with that fault is [bug 8501](bug-8501-edge-without-large-packets-stays-ready.md).
- **Cost.** After a partition, readiness returns up to one probe interval of 4 s later. With many gateways, a sweep of the probes takes up to 4 minutes.
- **Test.** `TestGatewayWhoseReadConnectionsStallIsNotReady`, `TestGatewaysWhoseReadConnectionsAllStallStayReady`.

## Remainder (fixed)

- **Found by** a tester, at 3210f981, with `last-check-host-without-large-packets-stays-ready`.
- **Symptom.** If the path to the other gateway also loses large packets, as with a wrong MTU on the host, `/readyz` stayed 200.
- **Cause.** The connection for that gateway's reply was first opened during the fault, and a TLS handshake needs large packets. Its reply also counted only while a controller was in contact.
- **Fix.** Each gateway asks the same 8 gateways every 2 s, on the connections of the rounds, and a working one suffices without a controller. The script gets 503 after 25 and 27 s.
  `hunt-core-gateway-without-large-packets-stays-ready` and two scenarios of `check-control-probes-make-all-gateways-unready` still pass.
- **Not chosen.** The controller's reports. They arrive in the routing state, which can need large packets too.
- **Cost.** Up to 8 connections, and 4 small calls a second, from each gateway. One stays ready if none of its 8 works, or if all of those connections are lost during the fault.
- **Test.** `TestGatewayThatAlsoLacksItsPeersIsNotReady`. As an expected failure it refused all calls to the peer, which no fix of this kind can pass. It now passes the small calls on an
  earlier connection, as the real fault does, and also cuts off the controller. It fails without the fix.
