# Bug 255: a returned segment keeps deleted content

- **Found by** the model tester `segment`, with `segment-returned-file-keeps-deleted-content`.
- **Symptom.** A segment that had been missing was put back under a running node, and kept the pairs of blobs that were deleted later.
- **Cause.** Such a file is protected until it is salvaged, which only a start did.
- **Tried and undone.** In 90a0916, the store reopened once the returned files had kept their sizes for 10 s. That erased a file whose copy had stalled (bug 170), which is worse.
- **Fix.** The same reopen, now that the index lists the pairs that a file still lacks ([bug 173](bug-173-restart-during-restore.md)). A stall costs one more reopen, and no data. A salvaged segment is always swept.
- **Tests.** `TestSegmentThatReturnsToARunningStoreIsSalvagedAndErased`, `TestSegmentSurvivesAStallOfItsRestore`. On the programs, the deleted content was gone 48 s after the return,
  and a copy that stalled for 40 s under running nodes restored all 10 blobs without a restart.
- **Cost.** The node does not serve while it reopens and reads the returned files. It makes one `stat` every 10 s for each segment that was ever missing.
- **Undone again, and open.** That reopen lost data too (bugs 180, [186](bug-186-reopen-erases-unlisted-pairs.md)): the list of lost pairs is not always complete. A returned file is indexed only at a start.
  The first test above is the expected failure, with those of bugs 270 to 272 and `TestSegmentThatIsEmptiedWhileMissingIsRemovedAfterItsReturn`.
  An untried design needs no list: index a returned file's complete pairs without ever treating the rest as garbage until the next start.

## Why it stays open

This is reasoning; nothing further was built. A running store cannot tell a finished copy from a stalled one, so it may erase only the extent of a pair that it has verified and knows to be dead.

| Option | Obstacle |
|---|---|
| Reopen, sweep or remove the file | Each treats unexplained bytes as garbage, which lost data in bugs 170, 180 and 186. |
| Erase the extents of lost pairs when their blobs are deleted | A lost pair is forgotten once it is repaired, so the usual returned file has none listed. |
| Index the complete pairs while running | The one option left. The store must then separate verified garbage from swept garbage, track duplicates of repaired pairs, and add pairs under the partition locks of release and collection. A mistake in any of these erases live data, whereas a restart ends this bug. |

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). A returned file is unlisted, so the running node sets it aside and reports it until the operator deletes it. Tests: `TestReturnedSegmentIsSetAsideWheneverItsCopyStalls`, `TestReturnedSegmentsAreSetAsideAndImported`.
