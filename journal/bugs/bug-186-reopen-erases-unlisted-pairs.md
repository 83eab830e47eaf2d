# Bug 186: the reopen erases a stalled restore of pairs that are not listed as lost

- **Found by** the model tester `abort`, with `abort-reopen-erases-unlisted-pairs`. The fix of bug 255 caused it, and that of [bug 180](bug-180-reopen-erases-restore-after-upgrade.md) left these cases.
- **Symptom.** Segments were copied back under five running nodes of seven. Each copy was preallocated, and stalled for 40 s after 15%. No node was restarted during the copy.

  | Before the copy | Blobs lost of 16, in two runs |
  |---|---|
  | 1. Reads of the files got `EACCES`, and the node was restarted without them. | 10, 10 |
  | 2. 253fbd9 missed the files. This release missed one more, which also returns. | 14, 12 |
  | 3. 253fbd9 missed the files, and they were short at the upgrade. | 12, 12 |

  Case 1 also lost 10 and 3 of 10 blobs without preallocation, where the six oldest blobs had been deleted.
  No blob was lost at 9e31316, which has no such reopen, or when this release had noticed each loss as a missing or short file.
- **Cause.** After a reopen, `salvageReturnedSegments` counts the whole file as indexed, and only lost pairs protect the part that has not arrived. None is listed in these cases:
  1. `dropDamagedPair` lists an unreadable pair only in memory, yet `putMissingSegments` gives its segment a value in the key `n`, which permits the reopen.
  2. An untracked segment causes no reopen, but the reopen for any other segment salvages it.
  3. The salvage of a short file makes it tracked, although the pairs beyond its end stay unknown.
- **Workaround.** Stop the node during the copy. Case 1 then lost no blob.
- **Fix.** The reopen is removed, since it has now lost data three times (bugs 170, 180). That undoes the fixes of bugs 255, 270 and 271, which lose none.
- **Options, not tried.** Also list an unreadable pair as lost. Postpone the reopen while the file of an untracked segment exceeds its indexed size, and keep such a segment untracked after a salvage. The last two widen bug 272.
- **Test.** `TestReopenKeepsAStalledRestoreOfUnlistedPairs`, whose three cases failed before. Its case 1 uses `EIO`.
