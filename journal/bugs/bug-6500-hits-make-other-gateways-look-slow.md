# Bug 6500: in a shared backlog, an edge suspended the gateways that had no hits

- **Symptom.** `TestQueuedMissesDelayNoReadThatAGatewayHasCached` failed about 5% of its runs: one read of a cached blob took 246 ms.
- **Wrong guess.** 246 ms resembles admission's `probeInterval`, but a trace showed that the edge's window was nearly empty. The read had gone to another gateway, where it was a miss.
- **Cause.** A miss that waits for a gateway's admission gave no latency sample. So the high latency of two gateways stayed at the 10 ms of the backlog's onset, while hits lowered the third's to 1 ms.
  The edge suspended the two in every run. In some, their misses then pushed the third over its limit of open requests, which diverted its popular blob.
- **Fix.** Such a miss gives a sample if the substitute's own delay explains its whole wait.
- **Test.** The same test now also requires that no gateway is suspended. It failed 10 of 10 runs before the fix, and passed 150 of 150 after it.
- **What remains.** With 500 hits per second at one gateway and none at the others, its latency still falls faster than theirs. They were suspended five times, all within 1.5 s of the onset.
