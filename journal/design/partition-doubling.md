# Doubling the partitions of a running cluster

**Designed, not built or model-checked.** A cluster can be created with [up to 4,096](growth.md), but one that was created with 256 keeps them. At 10,000 nodes each would own one or two slots of 4 TB.

## The idea

A partition is a range of the first 16 bits of an ID, and `⌊x × 2P / 65536⌋ / 2 = ⌊x × P / 65536⌋`. So for any `P`, partition `p` becomes exactly `2p` and `2p + 1`. A blob's shards depend only on the end of its ID.
If both halves keep the owner, voter and sources of each slot, then **the split moves no pair and no record, and every quorum consists of the same nodes as before**. Later rotations separate the halves.

## Steps

1. **Prepare.** `gimbal partitions double` records the target in the checkpoint and the policy. It needs a new format, since older programs assume that `Params` never changes.
   Each node builds the halves' derived state beside the present one: tries, location tables, counts and the collector's schedule. That is one scan of its index, at the 3.3 µs per record of a start, and merges update both.
2. **Split.** Once every holder that is not declared lost reports that, the controller signs an epoch with `2P` partitions and no moves. It doubles the keys of its own sets of slots in the same commit.
3. **Adopt.** Before a node publishes that committee, one synced batch writes the new count into the format key, and replaces each marker with two. It then swaps the derived state under each partition's lock.
   Both halves inherit the sync time, so reads stay fresh. A node that was down does this at its start, from the committee on its disk, and repeats it for each doubling that it missed.

The fence is that of any epoch. Answers, reports and acceptances of another epoch are void already, so no quorum mixes two numberings.

## What names a partition today

| Where | Change |
|---|---|
| A blob's metadata, whose hash every record signs | **The obstacle.** It holds the partition count, which the code never needed there. The field must keep the count at creation for good, or a second upload of the same content would get another encoding. `Params` gets a second field. |
| Certificates | None. Each embeds its committee's header, with that epoch's count. |
| Index keys | None, except the markers. Entries are keyed by ID. |
| Segments | None. One that held a slot now holds two, so releasing one half erases pairs instead of removing the file, until a compaction. |
| Directories of whole copies | Renamed lazily, or rebuilt, since they may be deleted at any time. |
| Requests between nodes | Those with a partition number need the caller's epoch. Several have it only in the reply, so a receiver would act on the wrong range first: release offers, listings and imports. |
| Revocation lists and tables | Entries lack the partition's bits, so both halves inherit the whole list. A new list ID makes every cursor start again. |
| Cursors of reference listings | They hold a partition, and would hold an ID instead. |
| Witnesses | The new partition 0 has the owners of the old one. |
| Backups and `import` | A backup from before is an ancestor, and its sets of slots are doubled when it is merged. `import` reads the count from each input. |

## Options

| Option | Why not |
|---|---|
| Reopen the store with the new count | No second copy of the derived state, but every node stops voting at once, for 8 s at 2.6 million records. |
| Split one partition at a time | Smaller steps, but `GetPartition` becomes a table in every client and certificate, and slots of unequal size break the planner's counting. |
| Always keep 4,096 ranges in the store, and let the committee group them | Step 1 disappears. But a small cluster pays for 4,096 tries and digests per node, and existing stores need the same migration once. |
| Copy into a new cluster | Works today, with twice the disks. |
