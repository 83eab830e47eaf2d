# Bug 6141: adding nodes to a cluster of hundreds with 4,096 partitions stalls the leader

- **Status:** fixed.
- **Found by** timing the planner between the benchmarked sizes. Activating 20 nodes beside 200 took 12.7 CPU seconds per plan, longer than an operator's call may last. The leader commits no block meanwhile.
- **Cause.** For each node and pass, the planner listed every combination of a gap, an owner of that gap and an outlying partition. A node of 10,000 has 26 partitions, but one of 200 has 1,300.
- **Fix.** The cost of an exchange is the sum over its two transfers, so the best outlying partitions are selected once per other node. That plan takes 2.1 s, and the checksums of the moves are equal.
- **Test.** `TestPlanOfNodesWithManyPartitionsAllocatesLittle`, whose plan allocated 5.3 GB.
