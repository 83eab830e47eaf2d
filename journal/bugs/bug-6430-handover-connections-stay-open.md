# Bug 6430: a fast handover's further connections stay open for 5 minutes

- **Status:** fixed.
- **Found by** the [hour-long soak](../design/growth.md#the-hour-long-soak), in which a node's descriptors and goroutines grew by half.
- **Cause.** Above 400 MB/s a node opens up to seven further connections to each source, and they had the idle timeout of all connections, 300 s. With frequent rotations, every node kept those of the
  last 5 minutes' fastest handovers, in both directions. So the count followed the free cores. It was bounded, by 14 per peer.
- **Fix.** Those connections close after 10 s without a call.
- **Test.** `TestParallelHandoverConnectionsCloseSoonAfterTheirLastCall`.
