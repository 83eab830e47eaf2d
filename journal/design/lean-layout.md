# The lean layout

## Problem

A blob takes 4.5 times its size: 3.0 for the primary slivers, which serve reads, and 1.5 for the secondary ones, which serve only repair. Every rotation moves a tenth of that.
Blobs above 4 MiB hold nearly all of Vanterra's bytes, so omitting their secondary slivers saves a third. Quorums, IDs, metadata and certificates stay the same.
The cost is repair: without secondary slivers, a shard needs 22 primary slivers to rebuild one.

## The layout belongs to the pair

| Option | Why not, or why |
|---|---|
| A function of the blob's size, as in the prototype | It allows no mixture, so no conversion. |
| A field of the record | A conversion would need a new certificate for every blob, and all shards would have to change together. |
| A field of the committee, switched at an epoch | Handover would have to wait for the conversion. |
| **A flag of each pair** | No two processes need to agree. The policy only says what to write, and a converter removes the difference. |

The flag is bit 39 of the size in the index entry and the location table, and one bit of the checksum seed, so a salvage and `gimbal import` find it without an index. A lean pair keeps its empty
secondary blocks, 4 bytes for each 4 MiB, so the code for both layouts is the same. The threshold is 16 stripes and not 4 MiB, which lets the simulation use 16 KiB blobs.

A conversion is a compaction that changes the flag: it copies the pair, syncs it, and replaces the index entry if the original is still current. It needs no state of its own. Punching holes over the secondary
slivers would have saved the copy, but would have made a third pair format with gaps in the accounting of extents, for a one-time cost that equals ten rotations' writes.

The way back needs no decode. Any shard computes one symbol of another's secondary sliver from its own primary sliver, so 21 calls fetch 0.95 bytes for each byte gained.

A reader that has opened a pair can find it erased after a conversion. It then translates its offsets, because a group begins elsewhere in the other layout.

## One decode for all missing shards

A lost zone takes about 13 shards of each blob to 13 new owners. Separate decodes would each fetch 22 slivers.

| Option | Why not, or why |
|---|---|
| One node decodes on request and caches the result | The 13 owners reach a blob minutes apart. |
| A fixed leader for each blob, for which the others wait | Each scan reads only a page ahead, so a slow leader stalls all. |
| The first to decode pushes to the others, without a claim | All scan in ID order, so they start together. |
| **The same with claims, the lowest shard first** | The lowest shard's owner decides ties. A claim is only a hint, so its loss costs bytes and never data. |

The decoder asks all owners instead of reading `IncompleteSlots`, which omits slots that only missed writes.

Two mistakes of the first version:

- Claims expired behind other blobs, because the queue runs all groups of the latest started pair first. A shared pair now queues one group at a time, and the groups of a batch run concurrently.
- A short last group had a timeout of 5 s while it shared the link with three whole ones. Its failure discarded the whole pair.

A decode hashes its outputs, and its 22 inputs only after a mismatch. It checks every output that it sends, since two liars can make their errors cancel for one target, and the recipient would blame the decoder.

## Spreading an eviction

One standby node would fetch 22 times the lost node's data through one link. In the lean layout the controller first plans as if no standby node existed, and accepts that if it keeps the limits on
failure domains and disk use. The existing vacancy then brings in a standby node, once no slot is being rebuilt. That copies the lost node's data once more, which adds 1 to the 22.

## The default

**New clusters are lean,** because that layout kept every "must hold" and the main job's p99. The layouts ran alternately with equal seeds from 5972 up, on `4477b78a` with Vanterra's corpus, for 20 to 40 s.
Up to four labs shared a quiet 32-core machine, on disjoint cores. Steal time was at most 0.07% in `lean`, but up to 1.3% in the first and third rounds of `full`, which favours `lean`. No read failed or was wrong.

| Scenario, scale | p99 in ms, `full` | `lean` | Worst ratio of a "must hold", `full` | `lean` |
|---|---|---|---|---|
| `launch`, 0.64 | 19.4, 20.1, 22.9 | 20.8, 20.3, 19.2 | 1.28, 1.52, 1.76 | 1.76, 1.82, 1.38 |
| The same without controls | 19.9, 19.6, 19.9 | 18.8, 19.9, 19.6 | | |
| `rebuild`, 0.3 | 114, 91, 113 | 74, 59, 73 | 2.76, **3.02**, 2.57 | 2.22, 1.89, 1.82 |
| `rebuild-node`, 0.3 | 57, 46, 53 | 52, 59, 54 | 1.60, 1.21, 1.42 | 1.57, 1.22, 1.42 |
| The same on 4 cores instead of 6 | 96, no result, 163, 86, 120, 66 | 142, 106, 245, 98, 127, 112 | 1.04 to 1.69 | 1.27 to 2.99 |
| `churn`, 0.4 | 54 | 49 | 1.32 | 1.40 |
| `slow`, 0.4 | 36 | 34 | 1.04 | 1.04 |
| `downloads`, 0.4 | 26 | 29 | 1.36 | 1.69 |

The main job's p99 in `lean` is 0.84 to 1.07 times that in `full`, seed by seed; that of its cold reads alone is 0.76 to 1.22 times. The zone's rebuild moved 2.7 bytes per restored byte under load, and took 63 and 62 s against 66 and 79;
in the third round neither ended within the run. `outage` ran once, only in `lean`, at a scale of 0.3: it lost no blob and failed no read, with a p99 of 57 ms against 40. It misses the target of 1.5 bytes per restored byte, with 2.5.

At a scale of 0.3 a node owns two shards of some partitions, so its rebuild moves 12 bytes per byte and not 22. No layout was compared at full scale. The lab's default stays `full`, so that its results remain comparable.

## Bytes

These are counts, from one run each unless a range is given.

| Measure | Result | Target | Method |
|---|---|---|---|
| Stored bytes per byte | 2.999 at 8 MiB, 3.033 at one byte more, 3.019 at 12 MiB + 1, 3.003 at 37.5 MB | 3.05 | Growth of the nodes' directories by `du -B1`, on `gimbal up --layout lean` and ext4, for 8 to 30 blobs of each size |
| Bytes of a replacement against `full` | 342 of 493 MB: 69.4% | 70% | 40 nodes at 200 Mbit/s, 1 GB of Vanterra's corpus, a tenth moves. Two nodes are ten times slower, and one of them is a source. |
| The same for a reshuffle | 335 of 484 MB: 69.2% | 70% | The same. It took 15 s instead of 6, because `lean` waits for the slow sources. |
| Network bytes per restored byte, one node | 22.5 to 22.6 | 23 | The next section's runs |
| The same for a zone | 2.8 | 5 | The same. With 13 missing shards the least is (22 + 12) / 13 = 2.6. |

**Wrong guess:** that the 3.10 of Vanterra's corpus misses the target. Its 5% of small blobs keep both slivers. The worst large blob is the one whose third group holds a single byte, but costs 4 KB of hashes on each shard.

## Slivers on fewer shards

Keeping primary slivers on only 47 of 64 shards (`--required-shards`) **was not built,** so `required_shard_count` is always the shard count. Its targets are therefore missed: 2.25 stored bytes per byte, 55% of a rotation's
bytes, and a node's replacement in under 60 minutes. At the [sizing guide's](../../docs/sizing.md#the-hourly-schedule) rate, that takes 72 minutes in `lean` and would take 57. The rate is from runs of about 10 s; no handover ran for 10 minutes on a real disk.

## Handover and repair times

[The sizing guide](../../docs/sizing.md#full-or-lean) has the results of `gimbal-lab bench FILE --skip-control --set cluster.layout=LAYOUT`, with seeds 5965 and 5969, and with `replace` and `lose_zone` as the other actions:

```yaml
name: repair-time
duration: 5s
settle: 600s
cluster: {nodes: 64, standby: 6, zones: 5, partitions: 16, link_mbit: 20}
corpus: {size_mb: 3300, clip_share: 0.99, clip_min_mb: 8.4, clip_max_mb: 12}
background: {load: 0, requests_per_second: 0.2, upload_share: 0}
events: [{action: lose_nodes, at: 0s, share: 0.0001}]
```

The lean rebuild of a node took 179 s where the mean share needs 88 s at line rate. **Wrong guess:** that the planner gives some node two slots. All 16 had one, and fetched 1.8 to 2 MB/s, but one partition had 35 blobs where the mean is 20.

## The CPU time of a repair

One of 32 nodes was lost, without reads or link caps, on 10 cores, with 6 GB of large blobs. The table divides the profiles of eight nodes by the 1.57 GB that they moved. A lost node costs 22 times these figures for each restored GB, and a zone 2.8 times.

| Work | CPU s per GB moved | Avoidable |
|---|---|---|
| The kernel sends and receives | 0.75 | no |
| AES-GCM at both ends | 0.50 | no |
| The helper reads from the page cache | 0.41 | no |
| Decoding only the missing rows | 0.10 | no |
| Hashing and writing the outputs | 0.18 | one of the decoder's two hashes |
| **The roofline** | **1.9** | |
| Copies in user space: into a batch of frames, into TLS records, and out of them | 0.66 | only with a record layer that works in place |
| Scheduling, stacks, messages, the collector and the nodes' idle work | 1.3 | in part |
| **Measured** | **3.9** | |

Two changes were made, and measured together. A decode now recycles its replies and outputs; before, it allocated every byte that it received. It also computes all outputs in one pass, since the kernel produces four rows
at the cost of one. In one pair of runs with Vanterra's corpus on a loaded machine, allocation fell from 1.52 to 0.43 bytes per byte moved, and collections from 116 to 18. CPU time fell from 9.6 to 7.9 s/GB, which includes the
small blobs and the scrubber, and is not a clean comparison, since the first run took longer. Both counts come from the recycling. The single pass saves nothing below two outputs.

What remains is the transport's, and the repair's own code takes under a tenth. On links of 50 Mbit/s the same work costs 26 s/GB, because a credit covers 3 ms of the link, and each wakes both processes.
[Larger grants](handover.md) were tried before, and not kept.

## The first measurements

Each figure is one run of `gimbal-lab bench --scale 0.3` with Vanterra's corpus, 20 or 30 s long, on 16 cores of a machine whose load was 30 to 100. The byte counts are reliable; the latencies only indicate.
`rebuild` and `rebuild-node` had 45 nodes at 50 Mbit/s, 3 GB of content and no core limit.

| Scenario | Metric | `full` | `lean` |
|---|---|---|---|
| `rebuild`, seed 5641 | Stored bytes per byte, with 5% of small blobs | 4.52 | 3.10 |
| | Network bytes per restored byte | 1.17 | 3.52 |
| | Restored MB; seconds | 2,744; 93 | 1,892; 94 |
| | Background p99 in ms, control; test | 45; 527 | 78; **2.9% of the reads failed** |
| `rebuild-node`, seed 5643 | Network bytes per restored byte | 1.12 | 17.1 |
| | Restored MB; seconds | 295; 64 | 208; 61 |
| | Background p99 in ms, control; test | 67; 48 | 64; **2.9% of the reads failed** |
| `launch`, seed 5642 | Background p99 in ms, control; test | 91; 155, void for generator lag | 30; 36 |

A node of 45 owns two shards of some partitions, so one decode served both, and the ratio is below 22. A first version without the fixes to the claims, on a busier machine, took 5.66 in `rebuild`.
Neither handover of `launch` finished in its 60 s, so the bytes of a rotation with slow sources are not measured. `churn`, `downloads`, `slow` and `outage` were not run in the lean layout.

**`full` stayed the default at first,** because `lean` broke the "must hold" of both rebuilds. The gateways refused reads as overloaded; in `rebuild`, most in the first 5 s of the new epoch.

A spread rebuild reads from every uplink, so uplinks are now paced during it. In one run of `rebuild-node` with only that change, at a machine load of 170, no read failed, but the p99 still rose
from 56 to 308 ms. [Bug 5781](../bugs/bug-5781-lean-rebuild-delays-reads.md) has two further causes and their fixes, and [bug 5782](../bugs/bug-5782-lean-rebuild-on-busy-cores.md) what remains on busy cores.
