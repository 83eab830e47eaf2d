# The node's store

Later decisions replace parts of this entry: [space](space-reclamation.md), [disk scheduling and the location table](disk-scheduler.md), and
[the store's identity](store-identity.md).

## Problem

A node holds up to 2.6 million sliver pairs (6.6 TB). It must start in 10 s within 1 GiB, read a cold sliver with two
disk reads, ingest 1.9 GB/s with fsync, and keep serving and deleting on a full disk. A thousand idle nodes must also
fit on one machine.

## Decisions

**No persisted aggregates.** Counts, digests and each segment's live bytes come from one scan of the index at startup.
Persisting them would start faster, but they could then disagree with the entries. The same scan finds missing and
truncated segments, unreferenced files and most index corruption. It takes 3.4 to 4.0 s at full size.

**A write buffer in front of Pebble, and a retrying file system below it.** Pebble v2.1.7 calls `Logger.Fatalf` on a WAL
error (`db.go`, `applyInternal`) and on a MANIFEST error (`version_set.go`), and retries a failed flush without backoff.
The options, compared by reasoning only:

| Option | Why not |
|---|---|
| Let the process die | A full disk becomes a crash loop, and nothing can be deleted. |
| Reopen Pebble after an error | Changes that were visible but unsynced disappear under a running reconciler. |
| Disable the WAL and write our own | MANIFEST errors are still fatal. |
| Block and retry inside the file system | Alone, it blocks callers that hold locks when the memtable rotates. |

The store uses the last one, and makes a single flush goroutine the only caller that can block. Everyone else changes
an in-memory buffer, and `Sync` fails at once while a retry is pending. A retried fsync first rewrites the unsynced
bytes, since Linux marks the pages of a failed fsync clean.

**Salvage after index corruption.** The first version discarded the store, reasoning that verifying 6.6 TB takes about as long
as repair from peers. That holds for one node. But index damage can be correlated (a bug, or a file system that misorders
writes in a power loss), and discarding then turns a damaged 0.5 GB into a lost shard on every node at once. One failed write
during startup was in fact taken for corruption. The pair format needed no change: the metadata names the blob, and the
checksum seed gives the shard. Checking only each pair's first and last block would be faster, but groups are written in
any order, so an aborted pair could pass and be acknowledged. Records are not salvaged from the damaged index, since every
peer has them; its files are kept.

On `gimbal up` (16 nodes, tmpfs, 11 cores, one run) with 201 blobs, one of 2 GB, the index manifests of 15 nodes were overwritten
with random bytes. The cluster was serving 2.3 s after its restart, copied no byte, and every blob had the right hash.

**Compaction without a reverse index.** One index scan finds the pairs of up to 1 GiB of victims. This saves a second
key per pair. Hole punching was left out: it does not reduce file sizes, and Pebble's `vfs` has no call for it.

**Checksums between slivers.** A table at the start of each group would make the read of the last stripe fetch the
whole group or take a second read. Interleaving costs one copy per read instead.

**Idle cost.** Pebble's default compaction scheduler ticks every 100 ms, and it preallocates 110% of a memtable for each
WAL. Both are turned off. Their separate gains were not measured.

## Measurements

AMD EPYC virtual machine, ext4 on a virtual disk, shared with other work.

`go test -run '^$' -bench Footprint -benchtime 1x ./internal/store`, 2.6 million pairs, 14 cores. Each run is a fresh
process after the files were evicted from the guest's page cache. The pairs are about 320 bytes, so the index has its
real size, but there are about 50 segments to `stat` instead of about 8,000.

| Run | Open | Peak RSS | Idle CPU (10 s, before the first scrub) | Reads per random sliver |
|---|---|---|---|---|
| 1 | 4.0 s | 304 MiB | 0.05% | 1.82 |
| 2 | 3.4 s | 306 MiB | 0.07% | 1.81 |
| 3 | 3.5 s | 309 MiB | 0.07% | 1.81 |

A blob of several stripes needs further reads on the nodes that are asked for its proof.

A hot read of one 12 KB sliver, index lookup included, takes 4.6 to 4.9 µs and allocates 242 bytes (`-bench HotRead`).

`-bench Ingest`: 32 writers, hash verification and fsync included, 18 cores, MB/s, three alternating runs. "Raw" is
32 files that are appended to and synced.

| Active segments | Disk, 72 KB pairs | Disk, 2.6 MB pairs | tmpfs, 72 KB | tmpfs, 2.6 MB |
|---|---|---|---|---|
| 1 | 381, 481, 525 | 1156, 1993, 2081 | 1213, 1227, 1319 | 1606, 1719, 6766 |
| 4 (chosen) | 504, 582, 631 | 1899, 2031, 2233 | 1347, 1374, 1403 | 3467, 3867, 6230 |
| 16 | 361, 466, 539 | 1778, 1984, 2024 | 1317, 1336, 1355 | 3288, 5144, 5350 |
| raw | 593, 600, 669 | 2241, 2517, 2585 | 10102, 12199, 14653 | 9159, 14065, 14406 |

The average pair at full scale is 2.5 MB, where the store reaches 81% of the disk's median rate. One file serialises
writers on its inode lock; sixteen share fewer fsyncs.

Stored bytes on `gimbal up` with its defaults (16 nodes, 64 shards, ext4): growth of all nodes' data directories by
`du -B1`, index and WAL included, divided by the bytes uploaded. One run; apparent sizes were within 0.2%.

| Blobs | Stored | Target |
|---|---|---|
| 300 of 200 KB | 5.81x | 6x |
| 100 of 1 MiB | 4.69x | 5x |
| 40 of 4 MiB | 4.50x | 4.8x |

Deleting every second blob took the directories from 1,595 MB to 806 MB within 10 s. Deleting the rest left 13 MB of
index files within 5 s.

Four nodes on 20 MB tmpfs mounts were filled to `ENOSPC`, restarted while full, and then given space again. Every read
succeeded throughout, and writes resumed without intervention. On so small a disk the 1 MB reserve could not hold a
1.7 MB pair, so compaction failed until whole segments were empty.

## Compaction during a handover

At its full 120 s, on a slower host, `churn` broke its limit: at `1e658ad`, seeds 441 to 443 had ratios of 1.99, 2.15 and 2.22, and 2.40, 2.70 and
**3.43** in the worst epoch. Each epoch had a slow second about 4 s after its start. The period matched that of the index sync, which was a wrong
guess. A profile by the second showed compaction at 7.0 and 5.5 of 32 cores, and the removal of its segments at 1.8. The previous epoch's releases
had left a tenth of garbage on every node, and all 100 copied at 25 MB/s at once.

| Option | Judgement |
|---|---|
| No compaction during a handover | Not built. With hourly rotations, a handover may always be running. |
| A rate that follows the square of the garbage fraction | Not built. A round of 1 GiB could then block more urgent segments for 13 minutes. |
| The copies' CPU governor | Not built. It runs only on a node that has something to copy, and reacts after the burst has begun. |
| **Spread a round over 40 to 80 s during a handover, unless there is a backlog or the disk is full** (`1caedd0`) | The delay is bounded, and the highest rate is unchanged. |

Run alternately on a faster host (`churn --duration 40s`, seeds 461 to 463), `1e658ad` had a p99 of 70.6, 43.3 and 42.9 ms, and `43a42b5` of 42.9, 37.0 and 40.0.
The host withheld CPU time during the first of those runs. The [full runs](../benchmarks/first-benchmarks.md#the-other-scenarios) on the slower host all keep the limit.

A node with terabytes to compact has a backlog, and so compacts at the full rate as before. That has not been measured beside reads.

## Wrong guess

Small pairs were expected to be limited by fsync. On tmpfs they stop at 19,000 commits/s all the same, so the limit is
in the index path. A mutex profile with 2,048 writers put the waiting in `updateEntry`, whose locks the flush goroutine
held while it encoded a batch. Encoding now happens outside the lock; that change was not measured by itself.
