# Bug 8336: a gateway that lost its large packets stayed ready

- **Found by** a tester, at 0699451f, with `hunt-core-gateway-without-large-packets-stays-ready`.
- **Symptom.** The path from one gateway to the nodes drops packets above 1,500 bytes. Every uncached read gets 503, while `/readyz` answers 200.
- **Cause.** Readiness rested on small exchanges over a connection of their own.
- **Fix.** A gateway also counts as cut off while its probes, which share the connections of reads, fail for all but `f` shards of partition 0, and another gateway passes its own. Without that last condition, a tester made every gateway unready by saturating their shared link. The script gets 503 after 27 s. An edge with that fault is [bug 8501](bug-8501-edge-without-large-packets-stays-ready.md).
- **Cost.** After a partition, readiness returns up to one probe interval of 4 s later. With many gateways, a sweep of the probes takes up to 4 minutes.
- **Test.** `TestGatewayWhoseReadConnectionsStallIsNotReady`, `TestGatewaysWhoseReadConnectionsAllStallStayReady`.
