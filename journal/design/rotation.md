# Unattended rotation

## Problem

The planner gave slots to any node that sent heartbeats. Earlier trials of `40aec3d`, one run each, showed the schedule
taking a healthy cluster down:

| Fault | Result |
|---|---|
| Standby nodes behind a missing firewall rule | Uploads failed after three rotations and every read after six. `status` showed 21 spare shards. |
| Standby disks that fail every write | After three rotations, every upload got 503 and no epoch could start. |
| Mixed disks, 78% full | A small standby replaced a large node. Disks reached 98%, and every upload got 503. |
| 5% of nodes slow, under uploads | The handover ended only when they recovered. The next `replace` reshuffled unfinished slots. |
| Any other epoch every 45 minutes | No scheduled rotation in 6 hours. |
| A notice, with mixed weights or one node lost | 5 of 6 replacements became reshuffles, and one tenth moved 45% of the slots. One node down changed 19 to 38% of the moves. |
| An eviction without a standby | 14 nodes served instead of 16, for good. |

The decisions now live in `internal/rotation` and `internal/reachability`, which do no I/O.

## Probes

The cost of each option at 1,100 nodes and 200 gateways is arithmetic, at the 0.2 ms that a message costs an
[idle node](idle-node.md). A node's whole idle budget is 0.5% of a core.

| Option | Probes a node answers per second | Verdict |
|---|---|---|
| Every gateway probes every node every 10 s | 20, or 0.4% of a core | Too dear, and it grows with the fleet. |
| Only failures of real traffic | 0 | Blind to standby nodes, which are the problem. |
| **A shared sweep, three partners, and escalation** | About 1 from gateways and 1.5 from peers, or 0.05% | Chosen |

A gateway's sweep takes a second for each gateway, so a cut from all of them is seen within seconds, and a cut from one within
minutes. One failure makes the node a *suspect*, which every gateway and every owner of partition 0 then probes every 4 s.
Those owners supply the `f + 1` shards that an eviction needs. A probe is a committee exchange that transfers nothing, so
nodes of the first release answer it.

Periodic probes miss a cut made just before `rotate`. So a rotation first asks for one round of probes and disk writes on the
standby nodes. It waits up to 4 s, and about 0.2 s when all answer.

Who may accuse:

- A gateway that misses most of its last 64 owners is ignored. Counting all nodes instead would let 8 cut standby nodes out of 16
  discredit the only gateway that sees the fault.
- A node without a link to half of the shards is ignored too. Otherwise a split of 22 shards from 42 would evict the 42.
- A failed link counts against both its ends, so a node that lies about its links can get only itself evicted.

## Space

The planner counts slots, and the controller converts each disk's free bytes at the median bytes per slot. Sizes by partition
would be more exact for a few large blobs, but 156,000 blobs per partition differ little, and a median ignores liars.

Capacity is a node's stored plus free bytes, not its file system's size. Otherwise a laptop whose disk is 93% full could not
rotate a megabyte. Stored bytes include pre-copies, so they cannot say whether an announced move still fits: the announcement
keeps its own estimate of a slot.

## Moves that were decided earlier

An announcement is stored, and *pinned* when its epoch starts; so is the return of a slot to its source. The planner then only
restores the balance. Planning again from the same seed cannot work, since one changed node shifts every later choice.

The replacements that became reshuffles had another cause. A former source that pre-copied its old slot reported it as held, so it
was no longer a standby.

## Expiry during a pause

Nodes delete expired data only up to their committee's start time (invariant I4), so a paused or disabled schedule let the disks fill. The
controller now *renews* a committee that is past its deadline and an hour old: the next epoch has the same owners. An ordinary epoch without a request
would not do, since it may rebalance while the operator has nodes stopped. A signed time in the heartbeat was not built: the nodes drop
obsolete records by the same time, and their digests stay equal only if it changes with the epoch.

## What the model found

`TestUnattendedSchedule` drives the pure decisions with a model of nodes of three sizes, three to a host, in five zones, 75%
full. It has one random fault at a time, and checks each epoch against the model's truth. It, the lab and the simulation
found these mistakes of the first version:

| Mistake | Symptom | Change |
|---|---|---|
| Vacancies were counted in nodes | In the lab, small nodes replaced large failed ones. Disks went from 76% to 81% full between handovers, and rotations of 1,638 slots fell to 24 and 78. | They are counted in weight, with a sign. |
| Announced moves were trusted to fit | A standby whose disk had shrunk was planned to 158%. | They are checked again at 94%, and withdrawn during the notice. |
| A limit was lifted for any blocked move | A zone held 23 of the 21 shards that may fail. | Only the slots of a failed or drained node lift it. |
| A fault hit every announced receiver | The rotation moved nothing. | It is planned again, since no copy is lost. |
| After a reversal the node with the fewest slots retired | The source retired, and the failed receiver stayed. | The receiver retires first. |
| Evictions counted for one timeout | Two of four nodes were evicted while neither could be rebuilt. | They count until they are rebuilt. |
| A node was both activated and announced as leaving | The planner panicked. | It stays. A property test overlaps all inputs, and the leader survives a panic. |

Two wrong guesses. Running the greedy balance four times, to stop later epochs from moving its leftovers, left 88 slots for
them instead of 22; [chains](planner.md#counts-first-shards-second) leave none. And `rotate --wait` first gave up on missed writes after
5 s in any cluster, which returned too early in a quiet one.

## Results

The model, with `go test ./internal/rotation -run Unattended -timeout 0 -epochs 10000 -seed N`, on 1,000 nodes. A run takes 28
minutes on one AMD EPYC core.

| Seed | Commit | Epochs | Rotations of 5% or more | Largest without an eviction | Announced moves changed between healthy nodes | Fullest receiver |
|---|---|---|---|---|---|---|
| 12 | `d5a3ecd` | 10,005 | 6,893 of 7,949 | 11.4% | 0.6% | 91.5% |
| 13 | `d5a3ecd` | 10,004 | 6,797 of 7,906 | 11.6% | 0.6% | 91.5% |
| 11 | `d5a3ecd` | **Failed** in epoch 3,246: an eviction gave a zone 22 shards | | | | |
| 11 | `a66977b`, which diverts such slots | 5,004, all that were run | 3,448 of 3,942 | 11.4% | 0.7% | 91.5% |
| 1021 | `5f973f2`, after the [planner's fixes](planner.md#requests-that-did-not-converge) | 10,003 | 6,714 of 7,863 | 12.1% | 0.6% | 91.5% |

Real processes, with `gimbal-lab rotation --seed N`, each on a 6-core VM. The limits are no failed request, no disk above 95%, and
150 large rotations of 200; the target is 1.2 bytes copied per byte moved. `status` explained every small rotation but one.

| Seed | Commit, interval | Mean disk use | Fullest disk | Large rotations | Failed reads | Failed uploads | Copied per byte |
|---|---|---|---|---|---|---|---|
| 8151 | `5986823`, 8 s | 83.1% | 91.0% | 157 | 0 of 67,828 | 0 of 1,617 | 1.09 |
| 8152 | The same | 82.6% | 92.6% | 152 | 0 of 68,306 | 0 of 1,628 | 1.10 |
| 8153 | The same | 82.7% | 91.2% | **145** | 0 of 68,304 | 0 of 1,628 | 1.10 |
| 8251 | `fe398c5` with the corpus and interval of `c47ede8`, 7 s | 75.5% | 89.7% | 195 | 0 of 59,803 | 0 of 1,425 | 1.12 |
| 8253 | The same | 75.6% | 90.1% | 199 | 0 of 59,404 | 0 of 1,416 | 1.13 |
| 8252 | The same, stopped after 53 rotations | | | | **19 failed requests** | | |
| 8252 | `66a0fcc`, on an 8-core VM | 74.9% | 90.4% | 192 | 0 of 59,573 | 0 of 1,420 | 1.11 |

The first three runs were fuller than the intended 75%: the index and the blocks at the edges of holes grow during a run, which
matters on disks this small. The corpus was reduced after seed 8153 had failed, and the interval shortened to save time.

The failures of seed 8252 that were examined were reads refused as `overloaded`, within a second of a reshuffle's start. A replay at
`a66977b` on the same VM failed 19 requests in 58 rotations. Its host took 38% of the CPU time that it asked for, against 1 to 2% on
the other two. That is the likely cause, since the seed then passed on another VM.

Seeds 9401 to 9403 on `9338d52` failed none of 178,946 reads and 4,262 uploads. They had 185, 183 and 156 large rotations, disks of at most 90.2%, and
1.09 to 1.10 bytes copied per byte. **Seed 9403 failed,** because one rotation moved nothing without a reason. It came 1.2 s after an eviction, and the planner found no
available node. `2a3b88f` makes the planner's error the reason. Several attempts to reach that state through the controller's test cluster failed, so the test is on the plan alone.

The probes' CPU cost was not measured; a test checks their rate.

## Limits

- One fault at a time is what was tested.
- A new owner that only some peers cannot reach keeps its slots, and those peers keep their copies.
- A zone that stops during the notice can make the plan too large for the spare shards. It is then planned again, and its
  pre-copies are lost.
- Another program that fills a disk faster than a heartbeat can still let a pre-copy reach the store's reserve. In the lab, a
  file that was written during a pre-copy filled one disk completely, so the lab now writes it between them.
- Slowness is not probed. A slow node shrinks rotations only after its first overrun.
- If the disks of half of the owners of partition 0 fail, no epoch starts until those nodes are stopped and declared lost.
