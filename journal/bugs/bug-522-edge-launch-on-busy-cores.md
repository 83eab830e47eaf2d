# Bug 522: a launch through edges breaks the latency promise (open; the failed reads are fixed)

- **Found by** `gimbal-lab bench gateways-edge --edge --duration 40s`; [the three runs](../benchmarks/format-3-and-edge.md) have the figures.
- **Symptom:** with healthy gateways, the ratio was 10.2 and 4.07 in two runs of three. In the first of those, 86,161 refusals followed, and 1.37% of the reads failed. No answer was wrong.
- **Cause of the refusals:** the edge answered a shortage that all gateways shared by moving reads among them, which made more work. [edge-shared-delays.md](../design/edge-shared-delays.md) has the trace and the fix.
- **Still open:** with `--duration 16s`, the ratio of the first 8 s is [3.1 to 3.9](../benchmarks/edge-targets.md), and nginx's is 3.4. It falls to 1.4 to 2.6 in the next 8 s, despite a slow gateway.
  So it belongs to the start of the crowd and the rotation, as [bug 508](bug-508-launch-on-limited-gateway-links.md) does. It was not traced further.
- **A deep shortage of cores** still fails most reads, also with [refusals that yield the cores](../design/overload.md#the-gateway).
- **Tests:** `TestShortageOfSharedCoresEndsWithItsCause` and `TestQueuedMissesDelayNoReadThatAGatewayHasCached` failed before the fix. `TestLaunchThroughEdgesKeepsItsLatency` is the expected failure of the ratio.
