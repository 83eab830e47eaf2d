# Erasure of deleted content (model-tested)

A model that did not write the fixes of bugs 7350 to 7357 tested them on the programs, with four owners. Each row is one run unless it says otherwise.
It found bugs [7610](../bugs/bug-7610-removed-manifest-marker-erases-segments.md) and [7611](../bugs/bug-7611-upload-hides-older-copy.md), and fixed both. Nobody else has tested those two fixes.

| Test | Result |
|---|---|
| A handover to XFS at 8 Mbit/s, with 105 deletions among 200 blobs and a kill of the receiver | 30 MB were erased during it. A scrub found no damage, and no deleted content stayed. |
| Four conversions on XFS, with deletions and eight kills | No lost pair, and no deleted content stayed. |
| A store of d74b435e; its tables and markers removed on all nodes three times, between uploads and kills | All 43 blobs were readable. |
| A store of d74b435e; an older copy over the live segments | Erased again within 23 s. With uploads it was not: bug 7611. |
| A segment truncated on XFS, a restart, and deletions | No loss, and `lost+found/` had no deleted content. |
| A copy over all live segments that truncates them and stalls for 40 s, during deletions | 9 of 20 blobs needed the import, and none was lost. Each `lost+found/` kept 5 to 7 of the 10 deleted blobs. |
| The same with a preallocated copy on XFS, two runs | The scrub dropped the pairs that had not arrived, and 11 of 20 blobs were lost, as at d74b435e. |
| The manifest and its marker removed | One node rebuilt its index. After an upgrade, the nodes deleted their segments: bug 7610. |
| An edge's cache with files of d74b435e, and expiring, extended and private blobs | The expired files had left 121 s after the last upload, whose lifetime was 60 s. The others stayed. |
| 8,350 deletions in one partition, and then those of 10 public and 10 private blobs in an edge's cache | They left within 24 s, and the live ones stayed. |

## The manual

The row on truncated segments said that only the rest of the cut pair stays. The stalled copy refutes that, so the row and the known issue 7357 now name the other cases.

The preallocated copy is the documented case of another program that writes a segment. The sweep of bug 7352 now erases the dropped pairs within a minute of their arrival, where d74b435e waited for a restart.
So only the source of such a copy can be imported.

## Edited tests

- The three tests in `lost_found_test.go` are as strict about loss: each undeleted pair that they required in `lost+found/` must now be there or readable, and they say which.
- The two tests that replace `TestRemovedTableOrMarkerRequiresReopen` are stricter, since the records must survive a crash. Only a table is tested for a restore that fails.

## Not tested

Power losses, full disks, a file system without holes, bugs 7351 and 7355 on the programs, and a gateway's own disk cache.
