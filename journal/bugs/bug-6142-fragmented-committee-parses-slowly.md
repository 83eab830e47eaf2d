# Bug 6142: after many reshuffles, a committee of 4,096 partitions takes every process seconds to parse

- **Status:** fixed.
- **Found by** a profile of 16 nodes with 4,096 partitions. In their second rotation, 60% of a node's CPU time went to unions of partition sets.
- **Cause.** A set is a list of ranges, on the assumption that it has few. But the parser builds an owner's set shard by shard, and a reshuffle scatters each shard. Every run of slots then walked and copied
  up to a thousand ranges. So did each `With` in a node's reports and polls.
- **Fix.** The parser collects the sets in the order of partitions, and `With` and `Without` only splice. In `BenchmarkFragmentedPartitions`, with random owners among 100 nodes and one run each on a busy machine,
  parsing takes 20 ms instead of 6 s, and building one node's set 2.7 instead of 34 ms.
- **Test.** `TestFragmentedCommitteeIsParsedWithLittleMemory`, which allocated 3 GB.
