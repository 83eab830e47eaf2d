# Bug 7841: a gateway's garbage grows with the cluster

- **Found by** the benchmark `fleet`, whose limit is the cache plus 256 MiB.
- **Symptom.** With 1,100 nodes, the median gateway had 300 MiB beyond its cache.
- **Cause.** Its 3,900 sockets make about 36 MB of memory that a collection scans, and the rule allowed four times that as garbage: 143 MB beside a live heap of 191 MB, of which the cache was 106, and 45 MB of stacks.
  The cache itself was not counted.
- **Fix.** The factor is 1.5, so such a gateway has the minimum of 64 MiB. By that arithmetic the median falls to about 230 MiB. It was not measured on the fleet.
- **Test.** `TestGarbageGrowsOnlyBeyondTheConnectionsOfALargeCluster`.
- **Cost.** Such a gateway collects twice as often, and one with 10,000 clients up to 2.7 times. A gateway that scans under 16 MiB is unchanged.
