# Bug 6120: returning nodes erased the only pairs of old blobs

- **Symptom.** All four owners of a partition were down, and were declared lost. Within 10 s of their return on intact disks, they had deleted every pair of a blob older than the floor. A younger blob was handed over and served again.
- **Cause.** Their successors had started from no index, so their lack of the record showed no deletion. They ignored the offered record, and confirmed the release.
- **Fix.** An owner confirms no pair of a lost node whose live old record it lacks, and that node removes no record. `status` names it, and `activate` needs `--force`. `gimbal import` restores the blobs, or extracts them if the marker is below the floor.
- **Cost.** A lost node that returns after the retention also keeps the blobs that were deleted meanwhile, until it is wiped or activated.
- **Not covered.** Nodes that ran on empty disks at the declaration keep their slots, and their real disks look like snapshots. The limits say so.
- **Tests.** `TestFloorLostNodesKeepTheOnlyPairsOfAnOldBlob`, `TestFloorLostNodeRevivesNoBlobAndDeletesItOnceActivated`.

The fix of [bug 6300](bug-6300-real-disks-erase-old-blobs.md) has replaced this one and its tests.
