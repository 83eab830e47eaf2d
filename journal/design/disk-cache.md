# The disk cache

An edge needs terabytes of cache that outlast restarts, with bounded memory and a constant start time. No fault of the disk may fail a read, and revoked
content must leave it. The code is `internal/gateway/diskcache` and `fetch/disk.go`. Only the chosen options were built; the others' figures are calculated
for 10 TB of 200 KB stripes, which is 50 million.

## Storage

| Option | Memory | Start | Why not |
|---|---|---|---|
| Log segments, index in memory | 1.6 GB at 32 bytes each | Loads the index | Both grow with the size. |
| Log segments, index in Pebble | Bounded | Constant | Pebble treats a failed log write as fatal. A damaged table loses many stripes, and a removal needs holes or compaction. |
| A sparse file per 16 MiB | None | Constant | One open per read, but it needs a map of present stripes, and evicts a video's start with its unread rest. |
| **A file per stripe** | None | Constant | It costs an inode per stripe, and open, stat and close are a fifth of a read. |

The file system is the index. Files are never synced or renamed, since the blob ID verifies whatever a crash leaves. Nothing about sizes is stored either:
a background listing counts 1,024 directories, and extrapolates once it has seen 65,536 files. With 300,000 sparse files an edge was ready 0.2 s after
its start, estimated 1.263 TB for 1.258 TB, and had a resident size of 114 to 159 MB.

## Position in the read path

The first plan was a `fetch.Source`. But `SelectAttempt` must not block, which needs an index in memory; a hit would wait in the admission window behind
misses; and the source would have to produce a liveness result. Instead the reader loads stripes where it looks in memory, so the disk cannot decide liveness.
Concurrent readers of one stripe may then each read it, from the page cache, but keep one copy.

Wrong guess: that liveness results could share the memory cache with disk hits. With 4 MiB of it, the stripes evicted them, and most hits asked a gateway.
A capacity of their own took a 200 KB hit from 509-609 to 268-297 µs of CPU.

## Eviction

LRU or FIFO would lose everything to one scan, and a frequency sketch needs memory per stripe. The policy is 2Q on a sample of directories, with the mode
and the modification time as its state. Without ghosts, a new working set above the share of new files would never be read twice, so it would never enter.
They are a table of at most 8 million fingerprints.

## Removal

A lifetime alone would cost no requests, but would drop live content that is rarely read, and leave deleted content for as long. Revocation notices alone
miss what happened while the process was down. So a sweep asks about every blob, with the check of an anonymous HEAD, which covers deletion, expiry and a change
to private at once. At 50 million blobs that is 1,200 checks a second, and at most twice that in bursts. An edge has no token to ask about private content, so that has a lifetime of 12 hours.
Its key is only in memory, because an edge may have only one disk. That costs one refetch per restart.

The sweep alone left a block or a deletion on the disk for up to 24 hours (bug 5321), so a *purge* now compares the file names with the blocklist and the feed
every minute. Acting on the feed's changes instead would need no listing, but the feed has 64 bits of an ID that do not give its directory, and names a blob once
per epoch: the deletion of a second reference would be missed. The price is that a live blob that the feed names is checked in each purge, or dropped if it is private.

## Speed

AMD EPYC with 32 shared cores at a load of 100 to 200, so these are single, noisy runs. Files were in the page cache. GB per second of the edge's CPU time:

| Read | `BenchmarkRead`, `-cpu 1` | HTTP on loopback, `GOMAXPROCS=1` | HTTP, all threads | Memory hit, all threads |
|---|---|---|---|---|
| 10 KB | 0.38 | 0.10 | 0.10 | 0.10 |
| 200 KB; private | 2.6; 1.6 | 1.1; 0.9 | 0.75; 0.67 | 1.3 |
| 3 MB | | 1.6 | 1.4 | |
| 100 MB (benchmark: 16 MiB); private | 3.2; 2.1 | 1.7; 1.3 | 1.6; 1.1 | 4.6 |
| Range of 1 MB; of 64 KiB | | 1.4; 0.28 | 1.05; 0.20 | 2.7; 0.47 |

The cache itself meets the target of 2 GB/s per core from 200 KB, but a whole response misses it. For 100 MB, the socket takes 49% of the time, hashing 26%, the copy
from the page cache 11% and the open 6%. `sendfile` would save both copies, but would send bytes that may have changed since they were verified. A short
range verifies its whole stripe. From the virtual disk instead of the page cache, one stream reached 0.5 GB/s, at 0.74 GB per CPU second.
