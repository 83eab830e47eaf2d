# Bug 6181: recovery is very slow on saturated cores

- **Status:** open.
- **Found by** three observations, which may have different causes. Only the first has a test.
  1. [Nodes that missed 22 writes](../reviews/lean-default.md) still had `missing_data` after 5 minutes on 2 saturated cores.
  2. [In fault checks](../reviews/routed-reads-and-delegation.md) at a machine load over 300, a wiped node still lacked about 320 pairs after 2 minutes.
  3. [A handover at 75% load](../design/epoch-start.md) can stay near its minimum rate.
- **Cause of the first.** A repair batch holds the groups of one slot, and the pacer charges it 44 calls of 16 KiB, or 2.8 s at the minimum rate of one thread. The missed writes are spread over
  the partitions, so nearly each of a node's 88 pairs is a batch of its own, however small it is.
- **Test.** `TestMissedWritesAreRepairedOnSaturatedCores` is an expected failure. Four of 16 nodes with 64 shards miss 22 writes, with `GOMAXPROCS` 1. After the fault check's 2 minutes,
  the first node reported still lacked 25 to 40 pairs, in five runs. The table has the virtual seconds until convergence. The first two rows ran three times, the others once.

| Partitions | Blob size | Pacers that see saturated cores | Seconds |
|---|---|---|---|
| 64 | 3 KB | The four (the test) | 205 |
| 64 | 3 KB | None | 0.7 |
| 64 | 1 MB | All | 193 |
| 1 | 3 KB | The four | 29 |
| 64 | 4 MiB + 1 | All | 1; not traced |
