# Bug 260: content that is deleted while its segment is missing stays in it

- **Found by** the model tester `unlink`, with `unlink-deletion-while-segment-is-missing`.
- **Symptom.** A segment was moved away for 30 s between two scrub passes, and one of its three blobs was deleted. The returned file kept 3.6 MB of that plaintext, also after a restart.
- **Cause.** `eraseExtents` discards the extents of a missing file. `saveErasedBytes` then records them as erased, so no start sweeps the segment.
- **Fix.** The store keeps the extents that a missing or short file lacks, and tries again every few seconds. A segment that loses its last pair meanwhile is listed as missing, so its return is noticed (bug 255).
- **Tests.** `TestPairDeletedWhileItsSegmentIsMissingIsErasedAfterItsReturn`, `TestPairDeletedDuringACopyOfItsSegmentIsErasedAfterIt`, `TestSegmentThatIsEmptiedWhileMissingIsRemovedAfterItsReturn`.
  On the programs, the content was gone 3 s after the return.
- **Cost.** One `stat` every few seconds for such a file.
- **Limit.** If a file is overwritten with an older copy, and the node never sees it missing or short, content that was erased in between returns unnoticed.

## Remainder

The model tester `residual` reproduced that limit on a stopped node, with `residual-restored-segment-keeps-deleted-content`. `loadErasedBytes` compares only the size of the garbage, which the copy does not change.

- **Fix for a node that was shut down.** `Close` saves the modification time of each segment with unindexed bytes (key `c`). The next start salvages those that differ, and the collector deletes the pairs without a live record.
- **Rejected.** Erasing the gaps of such a file again. A gap may hold a pair that was damaged or released, of which the operator has just restored the last copy.
- **Tests.** `TestOlderCopyOfASegmentIsSalvagedAfterAShutdown`, `TestUnmodifiedSegmentIsNotSalvagedAfterAShutdown`, and with the node's collector `TestNodeErasesDeletedContentInAnOlderCopyOfASegment`. On the programs, the content was gone 35 s after the start. Before, it was still there after 100 s.
- **Cost.** One `stat` for each such segment at a shutdown. A start reads them all after a copy that drops the times, and those that an earlier release has changed during a rollback.
  Such a segment stays in `m`, since its copy may be unfinished. So each start after a crash reads it again if its latest erasure was not saved, as the model tester `inode` saw in 3 of 3 restarts.
- **Open** if the node runs during the copy, was killed before it, or stopped on a disk that refused writes. The store's own writes change the times too, so a crash would make it read every recently changed segment and index deleted pairs again.
  The expected failure is `TestDeletedContentLeavesASegmentOverwrittenWithAnOlderCopy`.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). Every unindexed byte of a listed segment is garbage, so a start may erase it again without a salvage. It does so if the file was written after its latest erasure, also after a crash. A file that is overwritten under a running node keeps the content until the next start, or, if the node erases in it first, until it is emptied; that breaks the rule that only the node writes its store. Test: `TestDeletedContentLeavesASegmentOverwrittenWithAnOlderCopy`.
