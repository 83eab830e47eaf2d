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

## Measurements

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

**`full` stays the default,** because `lean` broke the "must hold" of both rebuilds. The gateways refused reads as overloaded; in `rebuild`, most in the first 5 s of the new epoch.

A spread rebuild reads from every uplink, so uplinks are now paced during it. In one run of `rebuild-node` with only that change, at a machine load of 170, no read failed, but the p99 still rose
from 56 to 308 ms. [Bug 5781](../bugs/bug-5781-lean-rebuild-delays-reads.md) has two further causes and their fixes, and [bug 5782](../bugs/bug-5782-lean-rebuild-on-busy-cores.md) what remains on busy cores.
