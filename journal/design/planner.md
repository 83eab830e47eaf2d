# The planner

## Problem

A committee maps 16,384 slots to between 4 and 1,000 nodes. Each plan has to keep slot counts proportional to weight,
give no node more shards of a partition than it must, keep every node and zone at or below `f` shards while old and new
holders both count, move little, and leave each node with few peers. The last goal is the one that decays: a node talks
to every node that shares a partition with it, so 16 slots in 16 scattered partitions mean about 640 peers instead of
120, and a cluster rotates thousands of times a year.

## Counts first, shards second

Balance, tolerance and peers depend only on how many shards of each partition a node owns, not on which. So `Plan` has
three steps:

1. Choose the nodes that serve (`plan_nodes.go`), after the moves that are [pinned](rotation.md#moves-that-were-decided-earlier).
2. Compute the count for each node and partition (`plan_shares.go`, `plan_balance.go`). Shares come from water-filling
   with each disk's room, and a limit of `f` per host and per zone. Each total may be the floor or the ceiling of its share; that
   freedom lets the 16 slots of a drained node go to neighbours. With mixed weights the greedy step can end outside those
   bounds, and slots then pass along the shortest chain of nodes (`plan_chains.go`).
3. Choose the shards that move, partition by partition (`plan_moves.go`). A move that would exceed `f` is left out, and
   the plan returns a remainder for a later epoch.

The split makes both rotations free of side effects. A *reshuffle* swaps shards between two owners of one partition, so
no count changes, and any prefix of it is balanced: with 16 nodes each owns exactly 4 shards in every epoch, and any
five hold 20. In a *replace* the standby node inherits the counts of the leaving node, but takes its shards from any
leaving node in the partition, so each transfer has several sources and receivers.

The price is that a node does not stay within few shard numbers. That conflicts with spreading a tenth evenly over nodes
that own 16 slots each, and it costs only committee size: 48 KB at first and at most 83 KB in the runs below (0.13 s at
5 Mbit/s), of which 35 KB are the keys of 1,100 members.

## Keeping peers few

Membership changes do alter counts. Each node has a *center*, the circular mean of its partitions. Receivers take the
partition nearest to it and donors give the farthest. A local search (*compaction* below; `improveLocality`) then exchanges outliers for gaps,
but only if that adds no move, or within half of the moves that a reshuffle has to make anyway.

Mean (maximum) peers at 1,000 nodes in five zones, from
`go test ./internal/committee -run - -bench Peers -benchtime 1x`. Plans are deterministic, so each figure is one run.
Churn drains a random node before each rotation and activates it afterwards.

| History | Chosen | No compaction | Neither centers nor compaction | No inheritance |
|---|---|---|---|---|
| First committee | 119 (119) | 119 (119) | 119 (119) | 119 (119) |
| 300 replaces | 119 (119) | 119 (119) | 119 (119) | 123 (135) |
| 300 replaces with churn | 131 (232) | 155 (338) | 367 (622) | 124 (154) |
| 300 reshuffles with churn | 122 (128) | 124 (196) | 215 (723) | 122 (128) |
| 100 to 1,000 nodes at once | 123 (127) | 123 (136) | 161 (372) | 123 (127) |
| 100 to 1,000 nodes by tens | 127 (189) | 127 (185) | 314 (583) | 127 (189) |
| 1,400 to 1,000 nodes at once | 124 (165) | 127 (195) | 165 (265) | 124 (165) |

Three reshuffles bring every mean of the chosen design to 124 or less.

A wrong guess: inheritance was meant to protect the peer count, but under churn it passes fragmentation on, and filling
the standby nodes from scratch does better. It stays for another reason. Over 20 replaces of a tenth, it moves only slots
of leaving nodes; without it, 163 slots (17 nodes) and 61 slots (100 nodes) came from nodes that stay, and 1,000 nodes
moved 0.7% more, with up to 10 shards of one partition instead of 7.

Not built: laying all nodes out again as one chain of contiguous ranges after each change. It keeps peers minimal, but
one removal shifts every later range.

## Limits

- The greedy balance is not an exact minimum-cost flow. The worst case in the tests drains one of 101 nodes in five
  zones and moves 172 slots instead of 162.
- If the limit allows no move in a partition and no release is pending there, waiting cannot help, so a plan that
  evicts or drains exceeds the limit, and `GetTolerance` warns. So does a reshuffle of four nodes with four shards. With more nodes, `f = 1`
  exchanges slots across partitions instead.
- A replace moves at most as many nodes as are on standby.

## Encoding

The first version stored one CBOR record per run of equal slots. After a full reshuffle nearly every run has length 1, and
parsing took 8.4 ms and allocated 2.7 MB, in each of 1,000 processes. A table of distinct slots with runs as varints takes
3.8 ms and 1.0 MB (`BenchmarkCommittee`, one run each on a busy machine). It is smaller in mid-handover (74 KB against 77 KB), and
larger when most slots move at once (81 KB against 66 KB after growing tenfold). `GetSlot` takes 3 ns, `GetOwnedShards`
about 100 ns, and a plan for 1,000 nodes about 70 ms.

## Requests that did not converge

`TestRandomRequestsConverge` had a random seed, and failed about one run in 60. Longer runs found four faults.

| Fault | Symptom | Change |
|---|---|---|
| A remainder listed a drained node only as leaving. | Its next epoch no longer lifted a limit, so the node kept a slot. Controllers repeat every drain, which hid this. | The remainder repeats `Drain`. |
| The first fix repeated only drained owners. | A drained standby filled a vacancy. | It repeats all. |
| A surplus outlived the drain of the node that caused it. | Other nodes retired too, even the last available one, and the plan failed. | A drain reduces the surplus first, and the last receiver never retires. |
| A reshuffle deferred all its missing moves if any partition could wait. | The few partitions with headroom were reshuffled for over 100 epochs. | It defers at most the unmoved slots of those partitions. |

Afterwards 440,000 cases of that test passed, 280,000 of them with at most ten nodes, where all these faults had shown. So did 160,000 of
`TestAnyInputsGiveAValidPlan`. Only then were the property tests given a fixed seed.

## Independent review

A model that did not write the planner checked the tolerance of `TestPlanKeepsBalanceAndMovesFewSlots`, which had been
raised from 3% to 10% of the expected moves, plus 2 slots. **That was wider than needed.** Of its 44 plans, only the drain
under [Limits](#limits) exceeds 3% plus 2 slots, and every replace and reshuffle is within 0.3%. The tolerance is 3% again,
and that one deterministic plan may deviate by its measured 10 slots. Its extra moves cost traffic, not safety: the balance and
fault tolerance assertions hold for it too.
