# Bug 6300: real disks that returned after `declare-lost` erased old blobs

- **Symptom.** All four owners ran on empty disks and were declared lost. They then restarted on their real disks, one at a time. Each erased its pair of a blob older than the floor.
- **Cause.** A synced index's lack of an old record counted as a deletion. After a loss of the indexes it shows nothing, and a real disk cannot be told from a snapshot. The fix of bug 6120 covered only nodes that were down.
- **Fix.** No node erases a pair because others lack its live old record. It first copies both to `lost+found/`, whether it removes the record or releases the pair. `gimbal import --restore` reads those archives. The rules of bug 6120 for lost nodes are gone. [The design](../design/tombstone-floor.md#a-lack-is-no-proof-of-a-deletion) has the options.
- **Tests.** `TestFloorRealDisksThatReturnAfterTheLossSetAsideAnOldBlob`, `TestFloorLostNodesSetAsideTheOnlyPairsOfAnOldBlob`, `TestFloorReplayedReferenceIsNotRestorable`, and `store/archive_test.go`.
