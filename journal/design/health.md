# One health verdict

## The problem

The first release computed `spare_shard_count` as `f` less the owners that were down. Earlier trials showed what that hid:

| Steps | Status | Clients |
|---|---|---|
| 8 of 11 disks emptied, two at a time | 21 spare shards, no warning; `lost_blobs` 8,614 with 2,689 blobs stored | 494 of 501 reads got 503 |
| Standby nodes that no gateway reached, six rotations | 21 spare shards | every read failed |
| 12 of 16 nodes down | "-27 shards may still go down" | every read failed |
| A controller restarted with 3 nodes down | "0 down" for 10 s | |
| A new owner syncing a million records | `missing_pairs` 0 with under half copied | |

The command, the page and the alerts each drew their own conclusion from those counters.

## The design

`health.Evaluate` is a pure function of the committee and the latest reports. It puts each slot in up to three sets, failed,
readable and writable, and compares their sizes with `f`, `f + 1` and `2f + 1`. Three sets are needed because they differ:
an emptied disk that has synced is writable but not readable, a full disk is the reverse, and a quarantined node is both yet
has failed. Being pure, the same function answers "what if these nodes stopped?" for the operator's commands.

With 1,000 nodes it takes 5 to 8 ms (`BenchmarkEvaluate1000Nodes`, four runs on a busy machine), so nothing is cached. Taking
`tolerated_node_failures` from the committee made that 1.6 ms, but counted released sources: it showed 1 instead of 3 for the
whole epoch after a full reshuffle of 12 nodes.

## What "lacks data" means

These options were weighed by reasoning; only the last was built.

- **Every incomplete slot has failed.** It needs no new report. But a slot is incomplete after each missed write and through
  each handover, so the cluster would never be healthy under uploads, and a 100% rotation would read as an outage.
- **Only slots with a blob that cannot be rebuilt.** That is too late: the margin is gone before the first loss.
- **Nodes say why a slot is incomplete**: unsynced, or lacking pairs that are older than the recent writes. The controller
  excuses the second while a source in reach holds the slot.

A first version took a new owner's silence as missing data. A source with no pair in a slot does not report holding it, so
each rotation of a small cluster would have shown as degraded. Now a slot that the owner has not counted lacks data only if a
source holds it or may hold it. `TestRotationsAndMissedWritesNeverLowerTheHealth` samples every 20 ms for this.

The verdict errs toward bad news. It treats shards that lack any pair as lacking the same blob, and a pair that was missed
during an outage like one that was lost. `gimbal at-risk` gives the exact answer per blob, at the cost of an index scan. Nodes
send only the blobs that they lack, unless so few answer that every blob is at risk.

On real processes (11 owners, 6,000 blobs, 8 disks emptied two at a time, 1.5 s apart), the spare shards fell from 21 to 9
and 0 within 0.1 s of each step, and the verdict became `reads_unavailable` with the fourth pair. All 20 sampled reads then
failed, and `at-risk` listed 5,826 unreadable blobs in 1.2 s. `lost_blob_count` was still 0 after 25 s, because a node reports
a loss only after four attempts, which queue behind all other pairs. So the verdict must not rest on it.

## Smaller decisions

- **A node that every running gateway fails to reach has failed.** The first version used eviction's rule, which ignores a
  gateway that reaches few nodes. With all gateways cut from most owners it said `degraded` while every read failed; the
  simulation's comparison of the verdict with clients' results found that in 2 of 200 seeds.
- **Failed responses never make more than `degraded`.** With writes unavailable, every read of an absent ID fails too, so a
  gateway whose reads all fail does not prove that saved blobs are unreadable.
- **A node that has not found a new leader is down** for the verdict after 2 s. Eviction still gives it 12 s.
- **Gateways are listed from their writer keys,** because sessions vanish with a change of leader, and a dead gateway with
  them. Controllers poll each other; the old alert compared the count with a day earlier, and so cleared after a day.
- **Missing pairs during an index sync** cannot be counted by the node, which lacks the records. The controller takes the
  largest slot of the partition on any node as the target.
- **Lost blobs** are the maximum over a partition's slots, not the sum, since every owner reports the same ones.

## The page

It rebuilt a card for every node each second: selections were lost, and at 390 px it was 9,700 px tall. It is now a
filtered table of 20 rows whose cells change in place. Showing all 1,000 rows would allow the browser's own search, but the
nodes in trouble sort first and the filter covers the rest.
