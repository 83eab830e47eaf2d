# Returning the space of released and deleted pairs

## Problem

Segments mixed slots, and compaction was the only way to return space. A 10% reshuffle of 8.3 GB moved 0.8 GB and rewrote 4.3 GB, which is
38 hours of compaction for each hourly rotation of a 6.6 TB node. Deleting 1.1 GB rewrote 4.6 GB. A segment with under 5% of garbage was never
compacted, so 13 minutes after a takedown the plain text was still on 12 of 16 nodes. On a small full disk, compaction used up its reserve
and deleting half of the blobs freed nothing.

The limit is zero bytes rewritten: a deletion needs only an index change and the file system's own bookkeeping.

## Earlier trials

A prototype on loop mounts (ext4/XFS) released a tenth of its 15 KB pairs. Percentages are of the released bytes.

| Method | s/GB | Written | Returned |
|---|---|---|---|
| Unlink | 0.05/0.05 | 0.5/0.1% | 100% |
| Punch exact ranges | 30/37 | 52/55% | 72% |
| Punch whole blocks | 0.7/2.0 | 0.3/0.2% | 75% |
| Likewise, 2.6 MB pairs | 0.02/0.02 | 0.1/0.01% | 99.8% |

Unpaced punching raised read p99 from 2/1 to 8/17 ms. With 64 uploaders of 18 KB, one segment took 8,300/13,600 uploads/s and 1,024 took 7,200/8,100.

## Both layouts, in the store

`go test -run '^$' -bench Release -benchtime 1x ./internal/store` on an 8-core virtual machine, ext4 without a journal and with `discard`. 64 goroutines
upload 30,000 pairs of the standard corpus's sizes (60 KB on average). A tenth of the slots is released, and then a random half of the other pairs is deleted.
The layouts alternate; three runs each. Written bytes include the index and exclude the file system's journal.

| Slots | Layout | Uploads/s | Release: s/GB | Written | Returned | Deletion: written | Returned |
|---|---|---|---|---|---|---|---|
| 16 | **by slot** | 5,182, 5,612, 8,979 | 1.0 to 1.2 | 1.3% | 100% | 7.0% | 96.6% |
| 16 | shared | 9,003, 9,055, 11,614 | 5.1 to 6.7 | 13.3% | 93.8% | 6.3% | 97.9% |
| 64 | **by slot** | 5,725, 6,012, 7,223 | 1.0 to 1.2 | 1.4% | 100% | 7.1% | 96.4% |
| 64 | shared | 9,837, 10,203, 10,533 | 4.7 to 5.9 | 13.5% | 93.7% | 6.5% | 97.7% |
| 1,024 | by slot | 7,130, 7,731, 7,865 | 1.6 to 2.8 | 1.9% | 100% | 7.4% | 96.1% |
| 1,024 | **shared** | 9,873, 10,095, 10,702 | 4.5 to 6.0 | 14.2% | 93.5% | 6.5% | 97.6% |

Deletion takes 3 to 5 s/GB in either layout.

Both stay, since deletions and the first version's files need holes anyway. Files by slot cost 23 to 43% of the peak upload rate, because
uploads no longer share fsyncs. A node with 16 slots (1,000 nodes) gets a sixteenth of all blobs, and is the one that must hand over terabytes
sequentially, so it groups. A node with 1,024 slots (16 nodes) gets four pairs of every blob, which in a shared segment take one fsync, so it
shares. Its reshuffle then writes 1.14 times the moved bytes. A handover always writes files of its own.

**Wrong guess:** that few slots would share fsyncs about as well as one segment. The cost at 16 slots is the same as at 1,024.

## Partial blocks

A pair is not aligned: that would add 0.6x to a 200 KB blob. Punching only whole blocks is nearly free, but leaves up to 8 KB of a deleted
pair's content, and leaves a block allocated forever when two neighbours are deleted at different times. So an erasure first reads its two edge blocks.
If the neighbour's side is all zeros, the hole grows to the whole block; if its own side is, it shrinks and nothing is written. Otherwise the kernel zeroes
the part. That is the 7 and 13% above. It needs no record of old holes, and repeating an erasure writes nothing.

## What is not in memory

Garbage is listed in memory, up to 262,144 extents. After a crash, an overflow or an upgrade it is the gaps between a segment's live pairs, found by a scan of
the partitions that the segment holds. A durable queue would have cost an index write for each deletion and still missed the writes that a crash aborts.
To keep a restart from reading every edge again, the store saves each erased segment's garbage size. Garbage only grows, so an equal size proves that nothing is left.

## A full disk

Bytes are normally erased after the deletion is durable. If another program has filled the disk, the index cannot be written, and waiting would never end. The store then
creates an empty marker file and erases anyway; after a crash it verifies the marked segments before it serves. Compaction erases the originals after each batch, so
it needs a batch of reserve and not a segment.

Four nodes on 40 MB ext4 loop mounts were filled with 460 blobs, and one disk then to its last block with another file. All 230 deletions returned 204. 35 s later the disks
were 49 to 54% full, the cluster was healthy, and the other 230 blobs were readable.

## Removed

Compaction's rate limit, its spreading over a handover, and its two callbacks into the reconciler ([store.md](store.md#compaction-during-a-handover)). It now runs only for
segments of pairs too small for holes, or with less than 1/32 left, under the [disk scheduler](disk-scheduler.md).
