# Bug 3053: Without a controller, an outage of partition 0 makes the edge refuse reads of intact partitions

- **Found by:** The model tester `declare`, with `declare-edge-skips-gateways-without-controller`, while testing bugs 3026 and 3040. c227f37 has it too.
- **Symptom:** The controller was killed, and three of the four owners of partition 0 were paused. Beside four readers of that partition, 410 of 560 reads of an intact partition got 503 through the edge, and none at a gateway.
- **Cause:** `Monitor.IsCutOff` counts only the shards of partition 0. Without a controller, every gateway then refuses that partition's reads with 502, which nginx counts towards `max_fails` of the upstream that all reads share.
  Bug 314's journal names this cost only for an outage of almost all nodes.
- **Fix:** None was built. A gateway that reaches the nodes of another partition could keep its 503, or answer the uncounted 403 of bug 3040.
- **Workaround:** Start a majority of the controllers, or read from a gateway directly.
- **Expected failure:** `TestEdgeServesAnIntactPartitionWhileTheControllersAndPartitionZeroAreDown`.
- **How it ended:** For `gimbal edge`, a gateway's state only reorders the gateways. It never refuses a read for that. Test: `TestEdgeServesAnIntactPartitionWhileTheControllersAndPartitionZeroAreDown`.
