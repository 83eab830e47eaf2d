# Bug 8336: a gateway that lost its large packets stayed ready

- **Found by** a tester, at 0699451f, with `hunt-core-gateway-without-large-packets-stays-ready`.
- **Symptom.** The path from one gateway to the nodes drops packets above 1,500 bytes. Every uncached read gets 503, while `/readyz` answers 200.
- **Cause.** Readiness rested on small exchanges over a connection of their own.
- **Fix.** A gateway also counts as cut off while its probes, which share the connections of reads, fail for all but `f` shards of partition 0, and another gateway passes its own. Without that last condition, a tester made every gateway unready by saturating their shared link. The script gets 503 after 27 s. An edge with that fault is [bug 8501](bug-8501-edge-without-large-packets-stays-ready.md).
- **Cost.** After a partition, readiness returns up to one probe interval of 4 s later. With many gateways, a sweep of the probes takes up to 4 minutes.
- **Test.** `TestGatewayWhoseReadConnectionsStallIsNotReady`, `TestGatewaysWhoseReadConnectionsAllStallStayReady`.

## Open remainder

- **Found by** a tester, at 3210f981, with `last-check-host-without-large-packets-stays-ready`.
- **Symptom.** If the path to the other gateway also loses large packets, as with a wrong MTU on the host, `/readyz` stays 200 (two runs of 60 s). At 8cb62a6f, before the condition on another gateway, it failed after 27 s.
- **Cause,** from the code and not traced. `failsProbesAlone` needs that gateway's reply on a connection that is first opened during the fault, and the TLS handshake needs large packets.
- **Not tried.** Opening that connection in healthy rounds, or using the controller's reports of the other gateways.
- **Expected failure.** `TestGatewayThatAlsoLacksItsPeersIsNotReady`, which refuses the calls to the peer instead of losing its packets.
