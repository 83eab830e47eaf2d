# Streaming a handover, and filling the links

Later changes and results are in [full-node-rotation.md](full-node-rotation.md).

## Problem

Replacing a node of 6.75 TB within an hour takes 1.9 GB/s. The first version reached 1.0 to 1.3 GB/s in memory, with one disk read, one write and up
to two fsyncs for each few pairs. Behind capped links, a fleet's handover took 2 to 5 times its line-rate time and `churn` used 60% of the idle
capacity. Six mechanisms limited handover, and the deadline's floor reached three.

## The roofline

Earlier trials with a prototype, on eight shared cores, in CPU s/GB over both ends:

| | Read | TLS | Socket | Hash | Checksum | Write | Other | Sum |
|---|---|---|---|---|---|---|---|---|
| Memory | 0.18 | 0.90 | 0.45 | 0.23 | 0.20 | 0.64 | 0.21 | 2.8 |
| Disk, direct | 0.05 | 0.92 | 0.43 | 0.23 | 0.24 | 0.08 | 0.24 | 2.2 |

So 3.8 GB/s needs 11 cores, and one TLS connection or one appender carries about 1.5 GB/s. Buffered writes raised the p99 of reads from 0.8 to 86 ms. For 2.6 million tiny
pairs, index batches took 24 µs a pair, and 43 with batched signatures. On a capped link, headers leave 94% for pairs, so 1.06 times the line-rate time is the floor.

## Streams

A stream is up to 1,024 pairs of one slot. It keeps up to four calls open, each of which verifies its own reply, and appends them in order to its own file. It commits
every 64 MiB or second. Whatever fails leaves the stream for the next source or for symbols, so there is no second retry path.

| Order | For | Against |
|---|---|---|
| The source's disk order, from a listing | The first move of uploaded pairs is sequential. | A new method; 13 MB of listing for each slot in progress; random index access at both ends. Not built. |
| **ID order** | Both indexes are read and written in order, the request is that of format 1, and the receiver's file is in ID order, so every later move is sequential. | The first move reads each pair with its own request. At a mean of 2.6 MB a pair, that is at most 1.8 times the requests. |

### Uncapped results

`gimbal-lab density --nodes 1 --shards 64 --partitions 1 --median-bytes 1000000 --missed 0 --expiring 0`, from the request to the last report. **Source and receiver share the
cores and the disk**, which a real pair of nodes does not. Pairs have 100 KB on average. The first move reads them in arrival order; later ones read what a stream wrote.

| Machine | Data | First move: GB/s | CPU s/GB | Later moves: GB/s | CPU s/GB | The disk's direct writes, GB/s |
|---|---|---|---|---|---|---|
| 8 cores, memory, three machines (c89e11e) | 6.5 GB | 0.70, 0.70, 0.89 | 7.7 to 10.2 | 1.27 to 1.52 | 4.6 to 5.5 | |
| 16 cores, memory, one run (038251c) | 30 GB | 1.41 | 8.7 | not measured | | |
| 8 cores, disk, one run (f1f85c3) | 9.6 GB | 0.90 | 4.6 | 1.29, 1.20 | 3.6, 4.1 | 3.2, 2.2, 1.5 |
| 16 cores, disk, one run (038251c) | 30 GB | 0.68 | 4.8 | not measured | | 2.5 |

Both nodes together wrote 1.02 to 1.03 bytes for each byte moved, the release included. They peaked at 240 to 550 MiB, without a large index. The old code was not run beside these.

**The targets of 3.8 GB/s, 85% of the disk and 2.5 CPU s/GB are all missed.** In memory the cores are the limit: 7 of 8, and 12 of 16. A first move there also pays for pages that the virtual machine
has never touched, which its second move does not. The profile of a later move on the disk, in CPU s/GB:

| | AES | Copies in the process | System calls | BLAKE3 | Checksums | Other | Sum |
|---|---|---|---|---|---|---|---|
| Source | 0.32 | 0.34 | 0.40 | | 0.05 | 0.28 | 1.39 |
| Receiver | 0.29 | 0.34 | 0.28 | 0.38 | 0.06 | 0.66 | 2.01 |

| Headroom | Gain |
|---|---|
| Each end copies a byte twice, into or out of a frame and a block with its checksum. Sending blocks as stored, and decrypting into the appender's buffer, removes most of that. | up to 0.6 s/GB |
| With 64 shards on one node, each commit rewrites an entry of 64 pairs. That is part of "other", and a node with one shard does not pay it. | not separated |
| A first move reads 100 KB at a time, one request after another within a call. The source's disk order would make it a later move. | 0.9 to 1.25 GB/s here; little at 2.6 MB a pair |
| Reads and writes on separate disks and cores. | not measured |


## What held the links back

*Links* is `handover-links --scale 0.25`, *churn* is `churn --scale 0.25 --duration 30s`, and *busy* is `busy-cores --scale 0.2 --duration 42s`, all without a control
run. Each column is one seed on its own 8-core virtual machine, on which the builds alternate. Their speed varies by tens of percent.

Each row of the first table removes one more mechanism from the old copy code.

| | Links: time over line rate | Links: read p99, ms | Churn: idle capacity used, % | Churn: read p99, ms | Busy: read p99, ms |
|---|---|---|---|---|---|
| All mechanisms | 1.53, 1.74, 1.55 | 29, 23, 25 | 37, 62, 56 | 152, 93, 120 | 753, 357, 182 |
| No CPU governor or dial pauses | 1.41, 1.40, 1.41 | 36, 22, 30 | 59, 73, 74 | 178, 102, 122 | 808, 1,396, 175 |
| No offload trials | 1.34, 1.29, 1.29 | 30, 21, 23 | 61, 70, 70 | 205, 94, 115 | 1,827, 293, 368 |
| No start delay | 1.45, 1.22, 1.30 | 46, 19, 27 | 62, 60, 78 | 191, 142, 129 | 1,302, 472, 403 |

**The governor was the largest cause, and offload trials the next.** The governor cannot tell whether its own copies or its neighbours' reads make threads wait for a core, so it slows a
receiver although neither links nor cores are full. [Earlier fleet runs](../benchmarks/scale.md) found receivers held at a tenth of their links that way; the factor of 2 to 5 did not repeat on one machine. On a link that
the source already fills, an offload trial only adds bytes. Both are deleted, with the dial pauses and the pacing of signature checks and releases. *Busy* is too noisy to show what the governor gained.

The second table starts from 1980b52, whose cheaper reads leave the governor less to react to.

| Churn | Idle capacity used, % | Read p99, ms | From symbols |
|---|---|---|---|
| 1980b52 (a second run in brackets) | 70, 64 (70), 64 (59) | 152, 87 (75), 84 (87) | 5% |
| Streams with a fixed number of calls (e3cd5f1) | 66, 73, 68 | 168, 144, 106 | 24 to 30% |
| and a source judged by its bytes (ca3adc0) | 74, 74, 66 | 164, 169, 123 | 3 to 5% |
| and a window (0d828cc) | -, 77, 69 | -, 115, 109 | |
| and up to 0.75 s before the sync and the copies | -, 76, 74 | -, 90, 91 | |
| instead up to 1.5 s before the copies only (9d43b47) | -, 74, 66 | -, 90, 97 | |

- **Wrong guess:** that a source's window only limited it, and that the link schedulers made it unnecessary. Without it, each source read and buffered most of the epoch's data in the first
  second, whose p97 was 100 to 400 ms. The window is back. It grows until calls take 250 ms, so it limits no rate.
- **Wrong guess:** that the start delay had no gain, as the first table suggests. An epoch's start costs about 125 ms of CPU on each node, none of it in one place, and 25 nodes share
  8 cores here. The delay now follows the number of receivers, so replacing one node waits for at most 30 ms.
- **A stall timeout on replies cannot work** once several calls are open: one group of a clip takes over 2 s from a healthy source with 20 receivers. The transport now counts a reply's bytes
  as they arrive, and a source is slow if it sends under an eighth of the median rate for 2 s.

Four mechanisms remain, all under the deadline's floor: the uplink scheduler, its pacer, credits and the disk scheduler.

### Results on unused seeds

1980b52 and c89e11e alternate on three machines, with seeds 8484 to 8486. *Stutter* replaces one node of *links*, with half its corpus, and stops that source for 90% of the time.

| | 1980b52 | c89e11e | Target |
|---|---|---|---|
| Links: time over line rate | 1.34, 1.32, 1.32 | **1.21, 1.22, 1.21** | 1.3 |
| Links: read p99, ms | 15.2, 17.7, 17.2 | 15.2, 16.0, 18.2 | no worse |
| Churn: idle capacity used, % | 65, 69, 66 | 76, 75, 74 | 80 |
| Churn: read p99, ms | 108, 115, 91 | 103, 105, 91 | no worse |
| Stutter: time over line rate | 1.5, 1.6, 1.7 | 2.4, 2.3, 2.7 | |

- **Churn misses 80%.** The middle of an epoch runs at the pacer's 87% of the uplinks. Its last 3 of 12 s carry under half of that, because the planner balances slots and not bytes, and one source has
  the clips. Closing the gap needs a planner that knows the slots' sizes.
- **Wrong guess:** that a stall or a slow link covers every slow source. An only source has nothing to be compared with, and the stuttering one took 10.6 times the line-rate time in all three runs. An only
  source now also counts as slow if 70% of 2 s pass without a byte. Offload trials did better here. The likely reason is that a slow source keeps the calls that it has until its queue is empty.
- `launch --scale 0.25 --duration 20s` had a p99 of 56, 64, 180 and 63 ms before, and 65, 55, 127 and 91 with 9d43b47. *Busy* had 276, 183 and 96 ms before, and 361, 187 and 110 with e3cd5f1, which had no window
  or start delay. It was not run again, and no scenario was run at full scale.

## Small slots and short queues

| Change | Why | Gain by itself |
|---|---|---|
| A stream takes over the next slot, and slots under 16 MiB share a file | A file and three syncs for each slot | Halves [the reshuffle of `disk`](disk-scheduler.md#what-the-reads-of-disk-wait-for). Such slots are later released by holes. |
| The source sends blocks from the buffer that the disk filled | Its copy took 0.19 s/GB | The source peaks at 220 MiB, not 310 (with a first form of the next row). **Wrong guess:** it saves no measurable CPU. The cost was the cache miss, which moves to the checksum. |
| Above 3 MiB the window follows the queue delay, until the reply is appended. Calls have 1 MiB. | A disk made calls queue for 250 ms, in buffers at both ends | With the previous row: 170 and 300 MiB, not 310 and 370. |
| The same with calls of up to 2 MiB, timed until the reply arrives (failed) | | 666 MiB at the receiver, probably because call sizes that follow the window fill many classes of the buffer pool. |
| The stream's goroutine verifies what it appends | No call waits for another's metadata | Simpler; no measurable gain. |
| An only source is slow at 50% of silent ticks, not 70% | 50 ms of work in 500 often spans two of five ticks | See below. |

6a2f228 and b444c8d alternate on 8 cores of a busy machine, with seeds 1511 to 1513 and `--scale 0.25`:

| | 6a2f228 | b444c8d |
|---|---|---|
| Stutter: time over line rate (seed 103 had 2.31 and 1.60) | 1.54, 2.41, 1.61 | 1.57, 1.55, 1.61 |
| Churn for 20 s: idle capacity used, % | 73, 77, 80 | 75, 78, 80 |
| Churn: read p99, ms | 91, 107, 146 | 96, 92, 102 |
| Links: time over line rate; read p99 | 1.22; 14.9 ms | 1.20; 14.9 ms |
| `launch` for 30 s: read p99, ms | 60 | 71 |

So the earlier guess about the stuttering source was wrong too: its 2.4 came and went, most likely with the phase of the ticks. Churn is unchanged.

### Uncapped, again

The `density` command above, with `--blobs 1250` in memory on 16 cores of a quiet machine (three alternated runs of two moves), and `--blobs 800` on 8 cores of a busy one (one run; first and second move).

| | GB/s | CPU s/GB | Peak MiB | The disk's direct writes, GB/s |
|---|---|---|---|---|
| Memory, 8 GB, 6a2f228 | 2.20 to 2.58 | 4.2 to 4.9 | 361 | |
| The same, b444c8d | 2.08 to 2.43 | 4.5 to 5.1 | 294 | |
| One disk, 5 GB, 6a2f228 | 0.66, 1.02 | 6.7, 5.2 | 378 | 1.38, 1.47 |
| The same, 855f5e1 | 0.85, 1.06 | 5.5, 4.7 | 306 | 1.29, 1.54 |
| From memory to the disk, and back, 855f5e1 | 1.19, 1.13 | 5.3, 5.7 | 296 | 1.26, 1.52 |

In memory the nodes used 11 of 16 cores, over four connections. The limit is now eight, which has not been measured, and neither have 30 GB.

A disk that serves one request at a time cannot give two nodes 85% of its write rate, since it also reads each byte. With the source in memory the receiver reached 94% of it, while the
device was busy for 60% of the time and the nodes took 6.3 of 8 cores. **The limit is CPU time.** The second move of 6a2f228 on that disk, in s/GB over both nodes:

| AES-GCM | Sockets | Copies in the processes | BLAKE3 | Index commits | Checksums | Other | Sum |
|---|---|---|---|---|---|---|---|
| 1.07 | 0.85 | 1.09 | 0.62 | 0.25 | 0.13 | 1.09 | 5.1 |

In memory, writing to tmpfs adds 0.9. AES, sockets, BLAKE3 and checksums alone exceed the target of 2.5 on this machine.

| Headroom | Estimated gain, s/GB |
|---|---|
| Vector AES in `crypto/tls` ([not our own](record-layer.md)) | 0.7 |
| The four copies around `crypto/tls`, and the one into a frame | up to 0.5 |
| One shard on a node, not 64, so that a commit rewrites small entries | 0.2 |

A first move in the source's disk order is still not built. It would close at most the gap between 0.85 and 1.06 GB/s at 100 KB a pair, and pairs of 2.6 MB are already larger than a call.

## Silent shards

With 5 of 16 nodes stopped, the standby nodes of a rotation voted for all their slots after 0.30, 0.28 and 0.30 s, and with those nodes killed after 0.38, 0.29 and 0.37 s. In the old code a silent peer counted
as a dial in every batch of polls, and on busy cores each dial could add a pause of 4 s. A batch now waits 40 ms for it. The old code was not timed this way.

## The announcement

Every node received all announced moves with every advice: 13 KB, and 0.8 ms to encode and decode. It now gets its own. Its effect on a wide cluster was not measured.

## Open

- Until cc6e1da, nothing made handover yield cores to reads.
  That probably costs most on a contended host: in one pair of full-size runs of `launch`, the first version had a ratio of 4.5 and `66a0fcc` one of 18.6
  ([benchmarks.md](../benchmarks/second-benchmarks.md#100-nodes-on-one-machine)). No ablation separated handover from the other changes.
