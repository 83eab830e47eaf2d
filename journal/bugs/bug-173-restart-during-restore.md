# Bug 173: a node that starts during the restore of a segment erases part of it

- **Found by** the model tester `unlink`, in the code, as a lead of bug 170. Another model reproduced it on the programs.
- **Symptom.** Missing segments were copied back to four nodes, which restarted when 55% of each file had arrived. The copy ended 40 s later. All 16 files were damaged or gone, and 4 of 10 blobs were lost.
  The same happened if the nodes had not yet noticed the loss. Without the restart, none was lost.
- **Cause.** The index forgot a pair once its file was missing or short. So the half-copied pair was garbage, and a file without a complete pair was an empty segment.
- **Fix.** The index lists each such *lost pair* under the key `l`, until it is indexed again, repaired or deleted. No erasure touches its extent, and its file is not removed. No decision depends on the speed of a copy.
  A lost pair that has bytes in the file also counts as unreadable, so deletion, expiry and release reach those bytes. A salvage lists the pair in which a file ends, which covers a rebuilt index.
- **Tests.** `TestSegmentSurvivesRestartsDuringItsRestore` (17 of its 20 cases failed before), `TestRebuiltIndexKeepsThePairInWhichASegmentEnds`, `TestTruncatedSegmentKeepsOnlyWhatIsNeeded`.
  On the programs, no file was damaged, also with empty and with preallocated files.
- **Cost.** 88 bytes of index per lost pair, and up to 1,024 lookups every 2 s while there are any. A truncated file stays until its lost pairs are repaired. If the node gives up the partition first, it keeps their keys and
  the erased file, since it cannot tell whether the blobs are live. Earlier releases ignore the key.
- **Rejected without a trial.** Waiting for a stable size or modification time fails for a longer stall (bug 170). An expected size per file misses a preallocated copy, and keeps a truncated file for ever.
- **Remainder.** The index must know what is missing: see [bug 182](bug-182-restore-without-listed-pairs.md).
