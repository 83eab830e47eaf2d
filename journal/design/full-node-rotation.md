# Fitting a full node's handover into the hour

## Problem

[Streams](handover-streams.md), the [disk scheduler](disk-scheduler.md) and the [index sync](index-sync.md) were each measured alone. Nobody had timed an uncapped handover beside reads, which is what
the schedule needs, or a bulk deletion. `disk` hardly used the disk, and `churn` had fallen from 75% of the idle capacity to between 47 and 66%.

## Method

*VM* is one of two 8-core virtual machines, and *host* one of 32 cores on which other work compiled meanwhile. All disks are virtual, with ext4, and their rate moves between 1.1 and 3.2 GB/s.
**The speed of a VM's cores moves by 60% within minutes**: the same AES code took 0.47 to 0.77 s/GB. So CPU gains are given as shares of a profile, or relative to code that did not change.
A figure is one run unless it has several values. *Bulk* is `density --nodes 1 --shards 64 --partitions 1 --missed 0 --expiring 0`, whose two nodes share the cores.

## Results

| Row | Measured | Commit | Target | Profile and headroom of a miss |
|---|---|---|---|---|
| Handover in memory, 30 GB of 100 KB pairs, 16 cores of the host | 2.82, 2.95, 3.09 GB/s | 3052b79 | 3.8: **missed** | [tmpfs takes 30%](#the-cpu-time-of-a-byte) of the CPU time. Without it, the same cores would carry 4.2. |
| From memory to a disk, 10 GB of 2.5 MB pairs, VM | 101, 88, 93% of four direct writers (1.86, 1.67, 1.71 GB/s) | e713462 | 85%, with 30 GB | |
| CPU of that, from the disk to the same disk | 3.87, 3.76, 2.74 s/GB | e713462 | 2.5: **missed** | [AES, sockets, BLAKE3 and checksums](#the-cpu-time-of-a-byte) are 55%. Vector AES and one copy fewer would save a sixth. |
| Node of 2.6 million pairs: ready; peak memory in a rotation | 5.0, 7.1, 6.8 s; 443, 441, 456 MiB | e713462, ab47072 | 10 s; 512 MiB | |
| Disk reads per cold sliver | 1 ([not run again](disk-scheduler.md#the-location-table)) | | 1 | |
| Replacing it in memory: accepted; complete | 16, 25, 23 s; 31, 47, 46 s | the same | 30 s; 90 s | |
| CPU per pair | 41, **63**, **61** µs | the same | 50: **met only on fast cores** | [Signatures are 19%](#the-cpu-time-of-a-pair), and index tables 16%. |
| The same on a disk, with cold segments | ready in 8.0 s; 464 MiB; 28 s; 68 s; **91 µs** | 962abfc | as above | The source takes 32 µs, not 13: it reads 4 KiB for a pair of 315 bytes. |
| An epoch that moves nothing | No entry read | e713462, ab47072 | constant | |
| 1,000 missed writes | 791 KB at 2.6 million blobs; 293 KB at 60,000 | the same | logarithmic | |
| `list` | 339,000, 213,000, 225,000 blobs/s | the same | 200,000 | |
| Written per byte moved, by a replacement | 1.00, 1.01, 1.07 for pairs of 2.5 MB, 100 KB, 18 KB. A reshuffle had [1.14](space-reclamation.md). | 3052b79, e713462 | 1.2 | |
| Written per byte deleted, 16 nodes | 0.23, 0.19; erased within 25 s | 08f8a0c, ab47072 | 0.1: **missed** | [Edge blocks and index syncs](#bulk-deletion) |
| 50,000 blobs expire: ratio of the worst 10 s | 1.16, 1.20 | e713462, ab47072 | 1.5 | |
| 50,000 blobs are deleted by one client | 6.1, at 168 blobs/s | ab47072 | 1.5: **missed** | [The deletions' own writes](#bulk-deletion) take half of the VM. The collection after them meets the target. |
| `handover-links`: time over line rate | 1.24 at full size (ratio 1.12); 1.18, 1.19 at a quarter | ab47072 | 1.3 | |
| `churn` at full size, 24 s: ratio | 1.28 | ab47072 | 1.35 | A quarter had 1.5 on earlier builds. |
| `churn`: idle capacity used | 66%; 72, 74% at a quarter | ab47072 | 80%: **missed** | [The tail](#churn) of the sources with the most bytes. The middle of an epoch uses about 90%. |
| `disk` at full size, 12 s: ratio; idle disk time used | 1.71; 44% | e713462 | 1.5; 70%: **missed** | [16 nodes queue at one device](#disk), which no deployment should do. |
| `disk` at a quarter, limited to 400 MiB/s | 2.63, 1.91, 1.75; 171, 159, 166% | e713462 | 1.5: **missed**; 70% | [A longer idle time](#disk) trades the second figure for the first. |

Reads during a handover, against the first version, at a quarter of the size:

| | 40aec3d | Now |
|---|---|---|
| `handover-links`, p99 in ms | 11.8, 12.6 | 11.5, 11.8 |
| `churn`, p99 in ms (other seeds on each side) | 140, 109, 93 | 91, 114 |
| `disk` on the limited disk, ratio | 11.2 | 1.75 to 2.63 |

Five mechanisms limit handover: the uplink scheduler, its pacer, credits, the core throttle and the disk scheduler. The deadline relaxes each.

**Power loss.** Eight nodes on one VM took uploads, deletions and a rotation every 2 s, and lost their unsynced writes together, three times. They had moved 6.2 GB and released 61,000 pairs. After each loss, every
acknowledged blob was intact and every deleted one absent (1,620 at the end), and no node dropped a pair. That was ab47072; three more losses on d074020 had the same result, with 1,987 blobs.

## A handover beside reads

*Bulk* with `--reads 65`, or 90 MB/s, and one node in memory. The disk scheduler's urgency was patched to 1, which it reaches after a quarter of the epoch. Before that, the source's disk gave 0.31 of 2.1 GB/s.

**Wrong guess:** that one request at a time gets 85% of a disk, as in the store's benchmark. In a node, requests have 1 MiB, and each waits for a thread to wake up. Now up to eight
overlap, in proportion to the urgency, while each takes less than the quantum.

| The disk is the source's, unless stated | GB/s | The idle disk, GB/s | Read p99 before and during, ms |
|---|---|---|---|
| VM without the core throttle: one request | 0.66 | 3.2 | 67, 43 |
| Two | 1.04 | 1.7 | 65, 50 |
| **Up to eight within 2 ms**; the cores are full | 1.13 | 2.3 | 80, 93 |
| Within 4 ms | 1.20 | 2.0 | 76, 88 |
| The same with the core throttle | 0.67 | 2.1 | 40, 99 |
| **22 cores of the host, with the throttle, within 2 ms** | 1.35 | 1.30 | 44, 82 |
| **The same with the receiver on the disk** | 1.48 | 1.28 | 29, 45 |
| Within 5 ms | 1.76 | 1.72 | 43, 110 |
| The same with the receiver on the disk | 1.73 | 1.33 | 49, 45 |

Each p99 is of a few hundred reads, and so mostly noise. The first version was not run this way. The quantum stays at 2 ms, which already gets the disk's measured rate. The [sizing guide](../../docs/sizing.md#the-hourly-schedule) uses 1.35 GB/s.

## The order of a first move

Uploaded pairs lie in arrival order, and a stream asks for them in ID order. With pairs of 18 KB, the source spent a third of both nodes' CPU time in `ReadGroups`: a read and a turn at the disk for each pair, and mostly an `open` too.

| Option | Result |
|---|---|
| The source lists a slot in disk order | Not built. A slot of 160,000 pairs needs 70 MB of queue or a random index lookup for each. The receiver's index is then written at random, and its file is never in ID order, so every later move pays that too. |
| Sorting each stream of 1,024 pairs | Not built. They are adjacent only in a slot that small. |
| **Keep the descriptors, and submit a call's reads together, in disk order** (`io_submit`) | Below. It does not depend on the slot's size. |

| *Bulk* on one disk, 18 KB pairs | First move, GB/s | Source, CPU s/GB | Second move, GB/s | Source, CPU s/GB |
|---|---|---|---|---|
| e9b053d | 0.24 | 9.1 | 0.62 | 3.2 |
| 3052b79 | 0.51 | 3.2 | 0.74 | 2.3 |

So a first move is still not one sequential read. It takes 11 µs longer for each pair, or half a minute for a full node. A slow disk still gets one read at a time.

## The CPU time of a byte

| s/GB over both nodes | AES | Sockets | Copies in the processes | BLAKE3 | Checksums | tmpfs | Other | Sum |
|---|---|---|---|---|---|---|---|---|
| Memory, host, 3052b79 | 0.66 | 0.79 | 0.57 | 0.46 | 0.06 | 1.35 | 0.63 | 4.5 |
| Disk, VM while slow, e713462 | 0.75 | 0.7 | 0.50 | 0.47 | 0.11 | | 1.1 | 3.6 |
| Disk, VM while fast, e9b053d | 0.48 | 0.34 | 0.34 | 0.34 | 0.20 | | 0.81 | 2.5 |

In memory the nodes use 14 of 16 cores. The kernel's clearing of new pages, with the hypervisor's first touch, is 0.67 s/GB of tmpfs and the sockets together.

| Change | Gain by itself |
|---|---|
| CRC-32C by carry-less multiplication, in one stream with prefetching | 16 GB/s from memory instead of 6.4, and 36 from the cache instead of 16. From 8% of the profile to 3%. |
| A commit compares an entry's pairs in one pass, and is not read again | With 64 shards on a node, index lookups fell from 2.2% of the profile to 0.5% at 18 KB a pair. |
| Huge-page buffers in a free list, not a `sync.Pool` | Clearing their pages was 3%. |
| A tmpfs with huge pages (15 GB; not a change of Gimbal) | 2.79 and 2.70 GB/s, while AES was a third slower. Relative to AES, 22% less CPU time. |

The sum of these gains is within the noise of the totals. The headroom is [vector AES](record-layer.md), 0.5 s/GB, and the copy into a frame, 0.1. The other copies are inside `crypto/tls`, or are the first touch of a buffer.

## The CPU time of a pair

Both nodes together took 6.2 and 6.5 times the signature checks before (58 and 69 µs), and take 5.3 and 5.0 times now.

| Change | µs per pair before and after, on slow cores |
|---|---|
| The location table's buckets are ranges of IDs, not of hashes, so a handover finds them in the cache | 1.9, 0.6 |
| The source skips the gaps between cached pairs, keeps its descriptors, and has that table | 7.0, 4.0 |
| A commit returns its entries (all batched lookups) | 4.3, 3.1 |
| Not kept: tables end at partition boundaries | Tables 9.7, 7.3; in all 63, 62. A node with 256 partitions would flush 256 files. |
| Not kept: a memtable of 16 MiB | Tables 9.7, 6.1; in all 63, 62, and 28 MiB more at the source |

What remains of 63 µs: signatures 12, writing and compacting tables 10, streams 7, the source's reads 4, the scan 3, index batches 2, garbage collection 2 and the release 2.
Skipping signatures would just reach the target on slow cores. It saves 30 CPU s in an hour, which does not justify a change of the protocol.

## `disk`

The lab now counts what the nodes read from the device, and no longer assumes that this is half of its rate. On the limited disk:

| Page cache | 20% of the files | 3.6% | 0.2%, as on a full node | 0.2%, after a sync |
|---|---|---|---|---|
| The reads' share of the disk | 11% | 18% | 24% | **53%** |

Whole copies are not synced, and dirty pages cannot be evicted. So **earlier results of `disk` with whole copies say little**. With real load its ratio was 3.24, above the limit:
requests take 0.6 ms until the rate limit's burst is spent, and then all wait for 20 to 60 ms. One idle period of that length was forgotten at once.

| A fifth of the slots moves; the control p99 is 15 ms | Read p99, ms | Handover, s |
|---|---|---|
| The idle time equals the request | 60 | 5.2 |
| **At least a quarter of the slowest transfer, decaying in 0.5 s** | 27 | 5.2 |
| At least half, decaying in 1 s | 23 | 7.5 |

Three times the request's own duration only lowered the ratio from 3.24 to 2.40. The last row was not chosen, because every noisy disk would pay for it. The limit applies to reads and writes
separately, which is why the use exceeds 100%.

At full size, 16 nodes each have one request at the same device, whose median then takes 1.2 ms. Before these changes that had 1.95 and 29%. A second run after them is void: its control p99 was 101 ms, with a load of 29%.
Device flushes took a quarter of the time, since each of 240 streams committed every second. With 10 s, the time in syncs halved and the handover took 6.9 s instead of 9.0, though that run's p99 was worse (66 ms, not 41). The interval is now 5 s.

## `churn`

The [core throttle](../benchmarks/busy-cores.md#handover-yields-cores) held it back with 40% of the cores idle. Cells are the idle capacity used and the read p99 in ms, at a quarter of the size.

| Variant | Before | After |
|---|---|---|
| No throttle | 55%, 95 | 76%, 87 |
| And three times the unused credit | | 76%, 96 |
| No throttle and no pacer | | 80%, 98 |
| The throttle's weight squared, and 1 at 80% utilization | 41%, 137; 52%, 94; 64%, 114 | 68%, 126; 72%, 98; 68%, 114 |
| On 7 cores, that with grants of 32 KB too | 52%, 126; 57%, 128 | 59%, 117; 63%, 120 |
| **A paced uplink ignores 1 ms of core delay** | 63%, 92; 64%, 101 | 72%, 91; 74%, 114 |
| The same at 75 Mbit/s | 46%, 64 | 69%, 68 |
| The same in `launch-churn` | 59%, 63 | 63%, 61 |

The squared weight was dropped because `busy-cores` has no margin: its first 20 s went from 113, 117 and 122 ms to 135, 126 and 123. Only reshuffles are paced, so the chosen rule does not touch it.
Larger grants were not tried in a launch, where they would queue in front of a receiver's reads.

At full size the uplinks carry 578 MB/s, of about 600, for the first 7 of 14.7 s. The tail is sources with more bytes than the mean. **Wrong guess:** that clips alone cause it; without them, a quarter still used 71%.
A node moves only 19 MB here. A planner that knows the slots' sizes would shorten the tail, and would gain nothing once slots hold thousands of blobs.
Two more full-size runs are void, since other load shared the machine: 1.71 and 35% before the change, and 5.8 and 51% after it. That 5.8 came from two seconds in which the handover had nearly ended.

## Bulk deletion

`density --nodes 16 --shards 16 --partitions 256 --blobs 60000 --deleters 1` on a VM. A deletion is a reservation and a commit on every shard, each signed and synced, and the client sends the next at once.
That takes the cores from a quarter to three quarters busy, and with four clients to 93% (a ratio of 11). No item is large: system calls are 24%, the Go scheduler 10%, index lookups 9% and signature checks 8%.
With two threads per node instead of one, the worst p99 was 20 ms, not 40. Only handover yields cores to reads. The headroom is a request that deletes many blobs, or a client that paces itself.

The device wrote 0.23 bytes for each byte returned, and 0.19 with 32 clients, which share syncs (500 of 1,000 standard blobs, 64 shards). By arithmetic, zeroing the two edge blocks of each pair is
up to 0.15, and two syncs on each node the rest. The store alone had [0.07](space-reclamation.md), when it erased all pairs at once and neighbours shared their edges. Aligned pairs would have no edges, and take 0.6x more at 200 KB.
The processes' own counters, which `density` prints, gave twice the device's figure.

## Planning values

[Sizing](../../docs/sizing.md#the-hourly-schedule) rounds the results above to these values.

| Input | Planning value | Measured on |
|---|---|---|
| Handover beside reads of 90 MB/s, from a quarter of the time to its deadline | The disk's sequential rate: 1.35 GB/s here. It starts at a seventh of that rate. | [9 GB, a disk of 1.3 GB/s at either end, the scheduler set to that stage](#a-handover-beside-reads) |
| Handover without reads | 90% of the disk's rate; 2.8 GB/s in memory | [Disks of 1.8 GB/s; 30 GB, both nodes on 16 cores](#results) |
| Bytes written per byte moved, with the index and the release | 1.03 | [Pairs of 100 KB](#results) |
| Bytes written per byte deleted | 0.25, and up to 0.03 for compaction | [Pairs of 60 KB](#bulk-deletion) |
| Index work when a node is replaced | 1 minute | [2.6 million tiny pairs](#results) |

| Writes to a machine's disks | Calculation | TB a day |
|---|---|---|
| Rotations | 6.75 TB × 0.1 × 24 × 1.03 | 16.7 |
| Uploads, if blobs live for 30 days | 6.75 TB / 30 | 0.23 |
| Erasing as much | 0.23 TB × 0.25 | 0.06 |
| Compaction. A release deletes files or punches holes, and a segment is copied once under 1/32 of it is live. | 0.23 TB / 31 | 0.01 |
| In all | | 17: 1.7 drive writes a day on 10 TB, or 31 PB in five years |
