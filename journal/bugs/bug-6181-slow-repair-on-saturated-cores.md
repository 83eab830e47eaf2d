# Bug 6181: recovery is very slow on saturated cores

- **Status:** fixed, though `handover-cores` still misses its target. The second observation was not repeated.
- **Found by** three observations, which may have different causes. The second has no test.
  1. [Nodes that missed 22 writes](../reviews/lean-default.md) still had `missing_data` after 5 minutes on 2 saturated cores.
  2. [In fault checks](../reviews/routed-reads-and-delegation.md) at a machine load over 300, a wiped node still lacked about 320 pairs after 2 minutes.
  3. [A handover at 75% load](../design/epoch-start.md) can stay near its minimum rate.
- **Cause of the first.** A repair batch holds the groups of one slot, and the pacer charges it 44 calls of 16 KiB, or 2.8 s at the minimum rate of one thread. The missed writes are spread over
  the partitions, so nearly each of a node's 88 pairs is a batch of its own, however small it is.
- **Test.** `TestMissedWritesAreRepairedOnSaturatedCores` failed before the fix, and now converges in 73 s. Four of 16 nodes with 64 shards miss 22 writes, with `GOMAXPROCS` 1. After the fault check's 2 minutes,
  the first node reported still lacked 25 to 40 pairs, in five runs. The table has the virtual seconds until convergence before the fix. The first two rows ran three times, the others once.

| Partitions | Blob size | Pacers that see saturated cores | Seconds |
|---|---|---|---|
| 64 | 3 KB | The four (the test) | 205 |
| 64 | 3 KB | None | 0.7 |
| 64 | 1 MB | All | 193 |
| 1 | 3 KB | The four | 29 |
| 64 | 4 MiB + 1 | All | 1; see below |

**Fix.** The charge is about right: a call takes 0.5 ms of CPU time at its two ends, and 16 KiB of handover 0.8. The minimum rate was wrong. It allows each node 1% of its cores, in case
all nodes have work, although the helpers spend most of that time. A node that lacks pairs now divides it by the share of the members that own an incomplete slot, up to four times. The rise
still begins only after 10 s at the minimum, and doubles in 5 s, so it reaches the former limit at the same time and no burst of reads meets it. A zone's rebuild and a reshuffle keep about their rate.
Missed writes do not appear in the routing state. If all nodes have some, they can take 4% of the cores until those are repaired. The effect on the reads' tail under lasting saturation was not measured.

**Large blobs do not bypass the pacer.** The test reports saturation as a sender would. Long replies carry many reports of their senders' idle cores, which replaced the test's in the mean.
With the delay in the four nodes' own meters instead, 22 blobs of 4 MiB + 1 took 109 s before the fix, against 13 s with the reports (one run each, `GOMAXPROCS` 1).

**Not built.** Below about 350 KB a decode is cheaper than symbols, at 23 calls against 44, and would serve all of a node's shards of the blob. A batch over several slots needs a new request.

**The third observation** came from a standby node that compared its sources' core delay with its own baseline of 0, and from a rate that each high sample lowered. The senders now relate the delay to their idle cores,
and the minimum follows the remaining bytes. [The design entry](../design/pacing-by-idle-share.md) has the traces, results and costs.

**Tests.** `TestBackgroundWorkTakesMostOfTheIdleCores` replaces the expected failure, whose fixed report of 3 ms now means saturated cores. Also `TestShortBurstsDoNotHoldTheRateAtItsMinimum`, `TestNodeWithoutReadsLearnsItsBaseline`,
`TestPacerLimitFollowsTheRemainingBytes`, `TestSharedDecodeQueriesOnlyIncompleteSlots` and `TestSourceWithASlowLinkKeepsOnlyItsLeanPairs`.
Beside ten busy loops on five cores, `TestTrafficSurvivesTenRotationsAndFiveFailures` passes in 396 s. Its longest rotation takes 81 s, of the 180 that it allows.
