# Sharing a disk between reads and a handover

Later changes and results are in [full-node-rotation.md](full-node-rotation.md).

## Problem

The first version scheduled only the reads of a handover. Its writes were buffered and its syncs unscheduled. On disks of 20 operations/s, a reshuffle
made every read fail (30 of 30 on 7 nodes, 14 of 15 on 16). A cold sliver took 1.8 disk reads, nearly every read of a full node reopened a file, and a
page-cache miss started its I/O inside a raw system call, which slept for up to 3.2 ms.

## Roofline

A node of 6.75 TB must be read at one end and written at the other at 1.9 GB/s, beside up to 7,000 sliver reads/s. Each byte needs one device transfer, one copy
(0.06 CPU s/GB) and one CRC-32C (0.06 from the processor's cache) at each end. `fio` with four direct streams of 4 MiB is the limit of the rate. A read waits for
whatever is already in the device's queue, so its added latency is at least the time of one background request, and at 2 GB/s a millisecond is 2 MB.

An earlier prototype, beside 2,000 cold reads/s (p50/p99 in ms; `fio` wrote 3.2 GB/s):

| Handover writes | GB/s | Reads |
|---|---|---|
| None | | 0.16/0.8 |
| Buffered | 1.6 | 3.7/86 |
| `sync_file_range` and `fadvise` | 1.0 | 0.2/1.7 |
| Direct, four of 4 MiB | 2.8 | 2.8/6.9 |
| The same with idle I/O priority | 2.8 | 1.8/6.6 |
| Direct, one of 2 MiB | 2.4 | 0.6/1.3 |

Huge-page buffers doubled its direct throughput. So the store uses direct I/O from huge pages, one request at a time while clients use the disk.

## One disk, one node

`go test -run '^$' -bench Stream -benchtime 1x ./internal/store` on an 8-core virtual machine with ext4; four streams of 2.5 MB pairs, without hashing or network.
The virtual disk's speed drifts by a factor of two. On the idle disk, alternating with `fio` (which used ordinary pages):

| | Store, GB/s | `fio` | CPU s/GB |
|---|---|---|---|
| Write, with syncs and index commits | 2.35, 2.71, 2.53 | 2.39, 1.60, 1.68 | 0.48 to 0.56 |
| Read | 2.28, 2.22, 2.39 | 2.36, 1.87, 1.43 | 0.52 |

Copying a block before its checksum, not after, took that pair of steps from 0.19 to 0.24 s/GB down to 0.13 in a microbenchmark: the copy streams from memory, and the checksum does not.

Beside 2,000 cold reads/s, whose p99 alone was 1.0 to 1.6 ms. *Quantum* is the time that a request is sized to. After one that takes longer than the *tolerance*, the next waits for a pause in
the reads. Three alternated runs; the idle disk wrote 1.2 to 1.8 GB/s meanwhile.

| Quantum, tolerance, concurrency | Write GB/s | Read p99 ms | Read GB/s | Read p99 ms |
|---|---|---|---|---|
| 1 ms, 1 ms, 1 | 0.70 to 0.81 | 2.4 to 2.7 | 1.2 to 1.3 | 2.7 to 4.1 |
| 1 ms, 8 ms, 1 | 0.93 to 1.22 | 2.6 to 2.7 | 1.2 to 1.5 | 3.5 to 8.5 |
| **2 ms, 8 ms, 1** | 1.18 to 1.38 | 3.6 to 4.3 | 1.8 to 2.4 | 2.2 to 2.8 |
| 1 ms, 8 ms, 2 | 1.00 to 1.58 | 2.7 to 3.1 | 0.8 to 1.8 | 7.1 to 12.1 |

## One disk, many nodes

That winner failed the `disk` scenario, where each node's one request adds up to a queue. **Wrong guess:** that shorter requests would be enough. They were on a fast disk, but
below a rate limit only idle time helped. One run each of seed 7101: the p99 ratio, and the share of the disk's remaining time that the handover used. That share exceeds 100% because
the lab assumes that reads and writes exclude each other, and these disks overlap them.

| Quantum, tolerance, idle time after a request | 16 nodes, 32 cores, 2 GB/s; ratio during the handover | 6 nodes, 8 cores, limited to 500 MiB/s; ratio of the run |
|---|---|---|
| First version | | 4.58, 96% |
| 2 ms, 8 ms, none | 2.93, 137% | 3.05, 147% |
| 0.5 ms, 8 ms, none | 3.05, 128% | 3.40, 133% |
| 0.5 ms, 0.5 ms, none | 1.40, 152% | |
| 2 ms, 8 ms, its duration | 1.47, 93% | 1.56, 100% |
| 1 or 2 ms, 8 ms, three times that | 1.01, 63% | 1.58, 66% |
| **0.5 ms, 0.5 ms, its duration** | | 1.45, 110% |

The two winners are a real trade-off: the second is too slow to replace a full node within the hour. So the scheduler starts with it, and moves linearly to the first during the first quarter
of the handover's time. A small handover hardly touches reads. A large one adds 1 to 3 ms to them on a node's own disk. Nodes that share a disk would see a ratio near 3 by then, which no run has lasted long enough to show.

With these defaults (`a3ef256`), on the rate-limited machine, `bench disk --scale 0.4 --duration 20s` with unused seeds failed no read:

| Seed | p99 of control and test, ms | Ratio of the run | Remaining disk time used |
|---|---|---|---|
| 8811 | 12.5, 15.2 | 1.22 | 111% |
| 8812 | 12.7, 19.5 | 1.53 | 104% |
| 8813 | 28.5, 38.5 | 1.35 (1.64 during the handover) | 52% |

The targets are 1.5 and 70%. The ratio during the handover was not kept for the first two, and the defaults have not been run at full scale. With the limit lifted,
8 cores are the bottleneck: an earlier setting had a ratio of 24 and failed 0.17% of reads, and the first version 9.8%.

The two ends of the ramp on one node's own disk (`-bench Stream`, two runs; read p99 alone 1.1 ms):

| | Write GB/s | Read p99 ms | Read GB/s | Read p99 ms |
|---|---|---|---|---|
| No client | 1.27, 1.48 | | 2.24, 2.06 | |
| Start of a handover | 0.19, 0.17 | 1.3, 1.6 | 0.41, 0.32 | 1.0, 1.5 |
| From a quarter of its time | 1.23, 1.28 | 3.4, 3.3 | 2.17, 1.75 | 2.1, 2.8 |

So the start gives up over 80% of such a disk. Counting that rate for the whole first quarter and 85% after it, 6.75 TB in an hour needs a disk that writes 2.8 GB/s. A ramp that follows the
bytes that remain, not the clock, would do better for both sizes; a source does not know them.

## What the reads of `disk` wait for

At `--scale 0.25` on 8 cores, the scenario later had a ratio of 3.4 to 3.8 during a handover that used 8 to 11% of the idle disk time.

**The disk.** A virtio disk with one queue, and ext4 without a journal. `fio` read 1.7 GB/s and wrote 1.8 with four requests of 4 MiB, and read 1.6 GB/s in random 32 KiB.
No rate limit showed. Beside 15,000 such reads a second, with one background request at a time (2 s each, on a busy machine):

| Background | Its MB/s | Read p50, ms | Read p99, ms |
|---|---|---|---|
| None, before and after the others | | 0.13, 0.16 | 0.5, 3.9 |
| Reads of 256 KiB, 1 MiB, 4 MiB | 914, 1,400, 1,272 | 0.24, 0.60, 2.4 | 0.5, 1.1, 5.4 |
| Writes of those sizes | 796, 994, 790 | 0.26, 0.75, 3.7 | 4.2, 2.2, 9.1 |
| Writes of 256 KiB, synced after 1, 16, 256 | 226, 704, 739 | 0.22, 0.24, 0.26 | 2.7, 2.2, 2.2 |
| Holes of 64 KiB | 125 | 0.38 | 3.5 |

The p99 is mostly noise. The medians show a device that serves one request at a time, and a sync costs as much as writing 0.6 MB. None of that explains tens of milliseconds.

**Wrong guess: that they wait for the disk. They wait for cores.** In a run with a ratio of 4.2 (6a2f228, seed 1521), the device's mean read took 0.15 ms before the
handover and 0.13 to 0.17 ms in it. The same reads took about 1 ms as a node saw them, and up to 2.6 ms in the handover, because the thread then waits to run. Busy cores rose from 5.3 of 8
to between 6.2 and 7.0. In a similar run, `perf` found no single cause of that rise: copies, AES, checksums and system calls each add under 0.1 core. In another run the release punched 2,300 holes a second, and left the reads' p97 within its usual range.

The scenario loads the disk far less than its name suggests. Clients ask for half of the disk's rate, about 840 MB/s in that run, but the device read 55. A fifth of the stored bytes
is almost the whole corpus, and reads touch only whole copies and primary slivers. With `--set cluster.page_cache_share=0.01` the device read 290 MB/s, still in 0.2 ms, and 8 cores were full (ratios of 4.9 and
5.8 before handover yielded cores; not run since). **No scenario yet keeps a disk half busy**; only `-bench Stream` and the rate-limited runs above test the scheduler by itself.

**Why the handover was slow.** A tenth of 16,384 slots is 1,640 slots of 290 KB. Each had its own file and three syncs, and each pause of the scheduler lasted until a timer fired, a millisecond
late. The rows add up; one run each of seed 102 on a busy machine, whose control p99 (24 to 108 ms) makes the ratios useless.

| Change | Handover, s | Idle disk time used | A node's sync requests a second | Requests in its queue |
|---|---|---|---|---|
| 6a2f228 | 10.8 | 14% | 70 | 30 |
| Small slots share a file and a commit | 5.3 | 31% | 30 | 65 |
| Surplus idle time is credited, up to 2 ms (the run with the slowest control) | 6.4 | 26% | | |
| No wait for a pause after requests under 8 ms (not kept) | 3.7 | 46% | 35 | 75 |

The last row was dropped because that wait is what protects reads below a rate limit, and it was not measured there again. [A shorter window](handover-streams.md#small-slots-and-short-queues) then cut
the queue to 10 requests and the syncs to under 10 a second.

The credit by itself, on one node's own disk at the start of a handover (`-bench Stream`, two alternated runs; the idle disk wrote 2.6 to 3.5 GB/s):

| | Write GB/s | Read p99 ms | Read GB/s | Read p99 ms |
|---|---|---|---|---|
| Without | 0.64, 0.41 | 0.83, 0.78 | 0.86, 0.70 | 0.80, 0.83 |
| **With** | 0.78, 0.55 | 0.86, 0.81 | 1.26, 0.95 | 0.88, 0.95 |

**As defined,** with 16 nodes on 32 cores (`--duration 15s`, seeds 1501 to 1503, alternated), there are spare cores, and the old code already met both targets:

| | Ratio in the handover | Handover, s | Idle disk time used |
|---|---|---|---|
| 6a2f228 | 1.26, 1.24, 0.66 | 4.6, 4.6, 5.0 | 72, 82, 76% |
| b444c8d, with these changes | 0.76, 0.92, **4.1** | 3.3, 3.5, 13.1 | 116, 100, 33% |

In the last run the host took 30 to 40% of the cores' time from the start of the handover, and 5% or less before it. The write rate that the lab measures is the denominator, and it varies by a factor of two.

**On 8 cores the two targets conflict,** and [the throttle for busy cores](../../docs/internals/bandwidth.md) chooses between them. cc6e1da with three values of its target delay, at
`--scale 0.25 --duration 15s`; seeds 1531 to 1533, each on its own machine. No read failed.

| | Reads, MB/s | Ratio in the handover | Handover, s | Idle disk time used |
|---|---|---|---|---|
| 6a2f228 | 720, 810, 680 | 2.09, 1.91, 1.28 | 7.1, 5.8, 7.6 | 20, 22, 21% |
| **0.4 ms** | 840, 1,000, 950 | 1.35, 1.42, 1.14 | 13.6, 16.3, 16.8 | 9, 6, 6% |
| 0.8 ms | 920, 950, 1,010 | 1.01, 1.83, 2.24 | 9.5, 8.5, 16.4 | 7, 9, 3% |
| 1.6 ms | 890, 830, 600 | 1.45, 1.61, 1.36 | 4.0, 2.7, 3.5 | 30, 49, 39% |

Seeds 1521 and 1522 had 4.19 and 1.20 before, and 1.58 and 1.13 at 0.4 ms. The load follows each run's measurement of the disk, so the rows are not equally hard.
At 0.4 ms, reads that take 70% of the cores **nearly stop the handover**: most of it ran after they ended at 15 s, and otherwise it would wait for its deadline's floor.
70% of the idle time is about 330 MB/s here. At the 10 CPU s/GB that such small slots cost beside reads, that is over 3 cores, and under 3 are idle.

## A slow disk

`gimbal-lab node --disk-delay 50ms` on every node, 300 blobs of 600 KB, a 10% reshuffle and one read at a time. No read failed in three runs on 7 nodes and four on 16, while the scheduler was being tuned. On 7 they took 0.4 to 0.7 s before the reshuffle, and up to 0.99 s in it.

The reshuffle itself was unfinished after 110 s, as was the first version's on 16 nodes; on 7 that one took 50 s, while it refused all reads. A source's queue holds the calls of all its
receivers, who take it for stalled and start repairs, which read more. Giving repair and handover alternate turns did not end that within the same time (`a3ef256`, removed in `57effa1`).

## The location table

2.6 million tiny pairs (`-bench Footprint`, the same machine, a fresh process with an empty page cache, three runs): ready in 3.2, 3.2 and 3.6 s, with a peak of 282 to 285 MiB and 1.000 disk reads for a cold sliver.
The first version took 1.82 reads, and [304 to 309 MiB](store.md#measurements) on another machine. The table's 83 MB are paid for by a Pebble cache of 32 MiB instead of 128. A scrub costs 2.3 to 2.8 µs of CPU for each such pair. These runs precede the index's Merkle trie.

`cachestat` now decides whether a read may use the raw system call, so a miss blocks an ordinary thread.

## Power loss

Seven nodes on one virtual machine took uploads, deletions and a rotation every 3 to 5 s, and all lost their unsynced writes at once, seven times. After each loss every indexed pair (3,256 to 5,540) was read offline. None was
damaged, every saved blob was on all 16 shards, and no node took its disk for old. That fault keeps direct writes; the store's model test loses them too.
