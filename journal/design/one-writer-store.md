# One writer for the store, and `gimbal import`

## Problem

An unindexed byte in a segment was either deleted content, which must be erased, or part of an operator's copy, which must be kept. The store guessed from
five index keys. Fixes for privacy lost data (bugs 170, 180, 186, 191, 192), and fixes for durability kept deleted content or space (255, 287, 288, 3020, 3033, 3037).

## Decision

The index lists the files that the node has created. In a listed file, unindexed bytes are garbage. Any other file is moved to `lost+found/`, where a running
copy can finish, and `gimbal import` decides about its pairs with the cluster's records. [The format](../../docs/internals/disk-format.md#segment-list) has the rules.

| Question | Chosen | Other options |
|---|---|---|
| When is a number listed? | Durably, before its file exists: one more index sync per segment. | Listing it with its first pair sets every killed upload aside. Reserving ranges lists names that a foreign file can have. |
| A short file | It leaves the list. Compaction copies its indexed pairs, and it is set aside. | Keeping it listed erases the complete file when that is put back, which 81d8f49 supported. Dropping all its pairs loses intact ones. |
| Numbers after an index loss | From the Unix time in milliseconds. | Seconds are outrun by 64 slots that each start a segment. A counter beside the identity needs another file and another write that can fail. Always using the clock would take every read of 81d8f49, after a rollback, past its location table, which has 32 bits. |
| Has 81d8f49 run since? | The next number is under its key `c`, which it deletes at every start. | A new key survives a rollback, and the list would then omit that release's segments. Bugs 191 and 192 were such stale keys. |
| Unreadable pairs across a restart | One key each, in the format of 81d8f49's `l`, so that a rollback keeps them too. | A salvage at the start, as before, is impossible with a read-only index: bug 287. |
| An older copy over a listed file | The start erases its garbage again if the file was written since the latest erasure. | Sweeping every segment at every start needs no time stamp, but scans the index once per 16 GiB. |
| An index that is older than its segments | It adopts the files that it cannot explain, like a rebuilt one. | Setting them aside would make every snapshot that is not atomic need an import. |
| A forgotten node's records | Merged on request, unless a quorum has a higher record or one of a later epoch. | Its release used to merge them unasked. A tombstone written after the loss has a low generation, so they could revive the blob. |

Only the chosen options were built; the objections are reasoning. The design note also had key `l` deleted. It stays for unreadable pairs only, and `m` is
written, but not otherwise read, until format 3.

## Structure

`Store` had 219 methods. It keeps 38, for reading and writing pairs. `RecordIndex` has the records and locations, and reaches the segments only through
`claimExtent` and `freeExtent`. The directory, the counters, the disk's state, the start, the collector and the scrub each have a type. The package is no shorter:
the migration and the reader for `import` take what the guessing did.

## Checks

- The model test now also requires that no crash sets one of the store's own files aside. Three more tests cut the power at every write of a creation and removal,
  of the handling of a short file, and of the migration.
- Four real nodes changed between 81d8f49 and this version seven times, by SIGTERM and SIGKILL, under uploads and deletions. No pair was dropped and no file set aside.
- All 220 segments then went missing under 81d8f49, and were back completely, half or preallocated at the upgrade. The nodes set 212 aside, the copies finished there, and after
  the import all 60 blobs were readable, also after another rollback. Complete files are among those, because their erased pairs look like an unfinished copy.
- On a loaded machine, in one run each, the import stored 4,000 pairs of 16 KiB in 1.6 s, and three of 159 MiB in 1.6 s.

## Costs

- A file that is put back needs an import.
- A copy over a listed file, such as a preallocated one that the node reads too early, is damage, and is erased.
- An index table that another program removes is no longer written again ([bug 172](../bugs/bug-172-commit-after-table-removal.md)).

## Replaced tests

| Tested | Promise now in |
|---|---|
| The script `store-restored-segment-is-erased`, which expects a restored file to be indexed at the start | `TestTruncatedSegmentKeepsItsPairsAndIsSetAside`, `TestReturnedSegmentsAreSetAsideAndImported` |
| Stalled, preallocated and restarted copies of missing segments | `TestReturnedSegmentIsSetAsideWheneverItsCopyStalls`, 200 cases |
| Copies of files that an earlier release missed, and stale keys | `migration_test.go` |
| Deletions while a segment is missing | `TestSegmentThatWasAbsentDuringADeletionIsSetAside` |
| Zeroed pairs that are kept for a copy | None: `TestZeroedPairIsErasedLikeAnyDamagedOne` |
| Restored index tables | None: `TestRemovedTableOrMarkerRequiresReopen` |

## The rules as built

As of `d74b435e`. [The manual](../../docs/internals/disk-format.md) has the outline.

- A segment leaves the list when its file is removed, missing, short or replaced. The store erases nothing in an unlisted file. It copies the pairs
  that the index still refers to, and moves the file to `lost+found/`, like anything else in `segments/`. It looks every 10 s.
- Numbers are never reused. A store that starts empty or old continues from the Unix time in milliseconds.
- A rebuilt or old index reads the files that it cannot explain. It lists one that has an intact pair, can be synced and read, and does not end within a pair.
- The first start after an earlier release reads the files that its keys `m`, `c`, `h` and `l` mark as returned, and indexes their intact pairs. It lists
  every file except those of them that still have unexplained bytes, and deletes `h` and `n`.

| Fault | Result |
|---|---|
| Wrong checksum, zeros included | The pair is dropped and erased, and the node repairs it. The store then verifies the last block of every other pair of that segment. |
| Short or missing segment, missing `segments/` | The same, but the segment leaves the list, so nothing in it is erased. |
| A segment is overwritten with an older copy | The next start erases its garbage again. |
| A segment cannot be opened or read, or its `stat` fails, on a disk that otherwise works | The pair is dropped and repaired, but its bytes stay until it is replaced, deleted, expired or confirmed by the slot's next owner. It is retried every 2 s, and indexed again once it is readable. Beyond 65,536 such pairs, the segment leaves the list. |
| The copy of the counters cannot be written | Commits are refused, and the disk counts as failed. |
| The data directory is mounted, unmounted or replaced under a running node | The node changes nothing in the new directory, and exits within 1 s. |
| A log or the manifest of the index is removed or replaced under a running node | Checked after every sync (of the logs, only those written), every 2 s and at the shutdown. A log's changes are written to a table. For the manifest, writes stop and the store reopens. |
| A table or marker of the index is removed under a running node | Checked every 2 s. The store reopens, and rebuilds the index. |
| Corrupt or missing index, or repeated `EIO` in it on a disk that otherwise works | The index is set aside and rebuilt. |
| Write error or full disk | New pairs and commits are refused. Reads and deletions continue, also after a restart: the node gives up `membership/reserve` to store a new committee, and a full write buffer still admits changes of blobs that have or need pairs. Writes resume within 2 s of the disk's recovery. |
| Writes fail, and direct reads of up to four segments all fail or take over 5 s | No pair is dropped. The node reports its disk as unreadable, and its shards count neither in `status` nor in `at-risk`. |
| Any other read error in the index at startup | The node changes nothing. It retries after `EIO`, and otherwise exits with the error. |

To rebuild the index, the store reads all segments before the node serves again. A pair starts with its metadata, which names the blob, and only
one shard's checksum matches it. Every pair whose checksums are all right is indexed, and the format key is written last. The records then come from
the peers, as for an empty disk. Only after that sync is a pair without a live record collected.

A process first replaces `identity/store-counters`, which has 8 bytes for each integer, by renaming, unless its disk is full, and then overwrites it in place.
A shorter copy is first padded with zeros, which readers ignore.
