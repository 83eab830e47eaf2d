# Ten times Vanterra's size

The size is 10,000 serving nodes, 1,000 standby nodes, 2,000 gateways and 400 million blobs. Nothing ran at that size on real machines. All runs shared a 32-core VM with a load average of 50 to 300.

| Target | Result |
|---|---|
| Plan and start an epoch in 5 s | Signed after 3.9 to 5.6 s, in six rotations, of which **one missed**. All 13,000 agents have it after 6.8 to 10.1 s. |
| A new owner's acceptance in 5 s | **Missed.** Its first slots vote after 5.4 to 6.5 s, and all 26 after 20 to 21 s. |
| Revocation calls under 1% of the reads' | About 0.4%, calculated: 3,000 a second, beside at least 800,000 |

## 4,096 partitions

`GetPartition` already used 16 bits. What assumed 256 was the set of partitions, the marker's key, and the committee's 16-bit index and element limit for distinct slots.

| Set of partitions | Verdict |
|---|---|
| A bitmap of 4,096 bits | 512 bytes per node in each committee, and up to that in each checkpoint: 5.6 MB for 11,000 (calculated) |
| **Ranges in an immutable string** | The planner keeps a node's partitions consecutive, so a set has a few bytes. It stays comparable, and one below 256 keeps the bitmap's encoding. |

The committee has 555 KB at creation, and 805 KB after a reshuffle. Sixteen real nodes with 4,096 partitions idle at 1 to 3% of a core, and replace a tenth of themselves in 4 s. [Doubling](partition-doubling.md) is only designed.

**Wrong guess: that smaller partitions shorten the acceptance.** A node has 2.56 million records at any partition count, and syncs four pulls at a time.
`density --partitions 26 --blobs 2540000 --replacements 3`, with all five nodes on 10 cores, gave the figures above. So only the first slots gain; with one partition of 1.56 million, every slot waited 30 s.
[Signatures](index-sync.md#the-cost-of-a-replacement) take 12 µs per record, or 30 CPU seconds, so 5 s need 6 cores for them alone. Skipping them where `f + 1` shards agree on a hash is not built.
An announced rotation syncs the index before its epoch, and one of a tenth leaves each partition its quorum meanwhile.

## The planner

`BenchmarkPlan10000Nodes`, one run each, in seconds. The checksums of the moves are equal before and after.

| | Replace | Reshuffle | Evict 100 | Drain 100 | Activate 1,000 | Evict a zone |
|---|---|---|---|---|---|---|
| Before | 8.0 | 5.9 | 5.5 | 39 | 47 | 56 |
| Search only a partition's own rows, and keep the overlaps | 1.3 | 1.3 | 0.8 | 39 | 6.1 | 13.6 |
| Also count each row's gains, and revisit only changed rows | 1.4 | 1.1 | 0.8 | 2.2 | 2.6 | **7.1** |

## The controller

`BenchmarkScale` runs the real controller with simulated agents. It encodes the replies, but has no TLS, network or etcd. "Before" is one run on 8 threads, and "after" three on 10 reserved cores.

| | Before | After |
|---|---|---|
| A replacement of a tenth: `rotate` answers; all agents have the epoch; all have their acceptances, s | 17; 20; 21 | 5.4 to 7.1; 7.6 to 10.1; 8.3 to 13.1 |
| Its CPU seconds, with a handover of 20 s | 81 | 36 to 38 |
| Idle, cores | 0.64 | 0.3 (one run) |
| A new leader serves all agents | [Over 5 minutes](../bugs/bug-6020-leader-merges-each-nodes-checkpoint.md) | 3.7 s |

The changes were not timed one by one. These are their shares of the first profile, of 267 CPU seconds:

- Each reply sorted and encoded the routing state's maps: 90 s. They are now encoded once, and gateways no longer get the announced moves, which they never read.
- The planner: 34 s. `rotate` still plans twice, once to validate the request.
- Checking each slot's holders for restarts, and each gateway against every writer key: 8 s.

Replies with documents are limited to 128 MiB in flight. That is reasoned, not measured: an epoch's 7 GB would otherwise be in memory at once, and share the link until all transfers time out.

## The blocklist

Every change sent the whole policy to every process. At 200,000 IDs that is 91 GB, which took 287 s in the benchmark.

| Option | Verdict |
|---|---|
| Signed deltas with their own chain of versions | A second signed format, and a second path through recovery and backups |
| Lists of added and removed IDs | The receiver must encode the policy again, including fields that it does not know. |
| **A delta of the signed bytes** | The receiver verifies the usual signature on the result, so any process can forward it, and it covers tokens and edges too. An old program names no base, and gets the whole policy. |

One more ID in 200,000 is 340 bytes, and takes a process 59 ms. It reaches 2,000 simulated gateways in 0.7 to 1.3 s, and 1,000 IDs in 3.1 to 4.0 s. A real edge behind three controllers answered 451 after 265 to 309 ms, in three blocks.
Those controllers had 0.7 GB of memory and 0.3 GB of files, with 16 instead of 64 retained log entries.

A failed attempt: a large cluster woke no poll at the end of a transfer, since one should arrive every 3 ms. Polls arrive in bursts, so the window stayed idle. The ends now share one wake-up.

## The revocation feed

Every call names every partition. With 4,096 it took 8.9 ms on both sides together and 98 KB, and the collector answers 1,000 a second. Packed varints take 1.55 ms and 37 KB (`BenchmarkCopyTables`, two runs).
The other calls are 1,000 a second from 2,000 edges, and about 900 from the collector to the nodes. The tables now overflow at 33 million deletions in 24 epochs instead of 2.1 million.

## A short soak

One run of `gimbal-lab soak --nodes 10 --rotations 70 --epoch 10s --deletions 10` took 12 minutes, on a draft of the tombstone floor. None of 36,947 reads, 7,792 uploads and 7,084 deletions failed, and every trend was flat.
The index stayed at 2,100 to 2,200 records. A node's memory grew most, by 9%, from 90 to 99 MiB, and was still rising. Expired records stay for 7 days, so the soak subtracts them.

## The hour-long soak

`gimbal-lab soak --seed 28031` at `6e073247`, once, on a machine whose load average fell from over 200 to under 20 halfway, with later peaks. **It failed:** 9 of 223,958 reads got 503, in four bursts that coincided with that other load,
and a node's descriptors rose from 117 to 182 and its goroutines from 138 to 202. None of 75,841 uploads and 72,227 deletions failed. The index stayed at 4,100 to 5,000 records, and the gateways and the controller were flat. A node's memory rose by 6%.

**The descriptors** were [a fast handover's further connections](../bugs/bug-6430-handover-connections-stay-open.md), which stayed for 5 minutes. They were bounded: in a run of 70 rotations they rose to 148, and fell again when the handovers slowed.

**The failed reads** recurred twice in 53,077 when two soaks and other programs shared 8 saturated cores. In those 10 s the median write of 1 KB took 380 to 650 ms instead of 3, and the gateway refused reads that it could not admit
in time, as promise 3 requires. The first run's process logs are gone, so the same cause is inferred for it.

**Wrong guess: that `nice -n -15` reserves cores.** With `sched_autogroup_enabled`, it ranks a process only within its session. The soak needs a session of its own, and -15 in `/proc/self/autogroup`.

With both changes, `gimbal-lab soak --seed 29503 --rotations 125` passed in 38 minutes, once, on 8 such cores of a machine with a load average of 50 to 450. None of 140,866 reads, 47,563 uploads and 45,299 deletions failed.

| After the first fifth | Node | Gateway | Controller |
|---|---|---|---|
| Descriptors | 102 to 106 | 96 to 97 | 70 to 72 |
| Goroutines | 119 to 123 | 168 to 170 | 95 to 112 |
| Memory, MiB | 94 to 103, still rising by 0.3 in the last tenth | 152 to 156 | 73 to 75 |

The index had 4,200 to 4,500 records, a handover took 1.9 to 6.7 s, and p99 was 11 to 16 ms.

**The full hour passes at `0416ac3d`** (seed 29550, once, in the same way): 200 rotations, with no failure among 224,525 reads, 75,906 uploads and 72,292 deletions. All twelve trends are flat by the soak's rule.
A node's memory went from 102 MiB after the first fifth to 108, and the p99 of a tenth was 9.7 to 14.2 ms, higher in the last two.

## What stops it next

In the order in which a growing cluster would meet them. Only the sizes of documents are measured.

1. **The feed's memory.** Every gateway and edge holds every deletion of 24 epochs: 1 GB at 21 million, and a start copies 250 MB. Gateways that serve subsets of the partitions would end this, and the next item.
2. **Connections.** Each gateway has 22,000, at up to 144 KB per node, and each node 4,000.
3. **The controller's link.** An epoch sends 8 to 17 GB, or 3 to 6 s at 25 Gbit/s. Up to 7 GB are checkpoints, which all owners get whenever the witnesses are late. The committee is compressed before it is signed, so the policy's deltas do not fit it.
4. **Routing state is 22 s old,** since the controller sends 500 a second. Gateways find slow and dead nodes by themselves, but may ask a source that has released its slot.
5. **The witnesses.** Each answers 400 gateways a second, and all 64 send a newer committee, or a whole policy if they lack the deltas, to a gateway that asks.
6. **The state is one etcd value** of at most 16 MiB, written whole at each commit. A blocklist of millions needs its own keys, and a way to recover them from the nodes.
7. **16,384 members,** and the planner's tables of members by partitions: 250 MB, and 7 s to evict a zone, during which the leader commits nothing.
