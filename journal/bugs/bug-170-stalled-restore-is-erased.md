# Bug 170: a node erases a segment whose restore stalls

- **Found by** the model tester `unlink`, with `unlink-stalled-restore-is-erased`. The fix of bug 255 caused it: the script passes on the parent of 90a0916.
- **Symptom.** Missing segments were copied back under running nodes, and the copy stalled for 40 s. Each node erased the half-copied pair, or removed the file if it had no complete pair. The copy succeeded, and those blobs got 503.
- **Cause.** `detectReturnedSegments` takes a size that is unchanged for 10 s for a finished copy. After the salvage, the rest of the file is garbage.
- **Fix.** The fix of bug 255 was undone.
- **Test.** `TestSegmentSurvivesAStallOfItsRestore`.
- **Later.** A restart during such a copy had the same effect. The fix of that, [bug 173](bug-173-restart-during-restore.md), made the fix of bug 255 safe.
