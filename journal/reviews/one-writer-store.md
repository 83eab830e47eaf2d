# The one-writer store and `gimbal import` (model-tested)

Four nodes with four shards ran as real processes, and each trial ran once unless a count is given. Bugs 5220 to 5224 came from this.

## What held

| Trial | Result |
|---|---|
| Stores that 40aec3d, 6a2f228 and 81d8f49 had filled, upgraded after SIGKILL and SIGTERM with deletions pending | Every live blob was readable, and every deleted one got 404. Deleted content had left the segments at 60 s, but not at 25 s. The first two set no file aside. |
| Their old data directories, imported with and without `--restore` | Nothing was revived, and no size or time in the input changed. |
| A rollback to 81d8f49 with segment numbers from the clock, segments put back under it, and a second upgrade | No blob was lost. The 9 returned files were set aside, and imported. |
| A read-only mount, a tar file, a repeated path, a store without its index, and another cluster's disk | The first four were imported. The last was reported, and `--output` extracted its blobs. |
| A foreign segment, a directory and a dangling link in `segments/` | All were set aside and reported. The link stops an import of `lost+found/` with an error that names it. |
| One stale and two current directories, restored after all disks were lost | Blobs deleted before the loss or after it stayed deleted, and those stored again stayed live. |
| 60 deletions during that restore, three times | None was undone. With blobs of format 1, 5 of 20 that got 404 were restored; none that got 204. |
| Truncated segments on a full tmpfs, with deletions and a restart | Reported, and every live blob was readable. With room, the files were set aside and the pairs repaired. |
| An import of the last copies, while an owner was killed and 100 blobs were deleted | 240 of 240 were readable, and the 100 got 404. |
| A stale directory restored, deletions, and 100 s later the current ones; with a node down, with seven shards, or during rotations | Live blobs were readable, private ones stayed private, and deleted or expired ones got 404. |
| 24 SIGKILLs under uploads and deletions | 294 of 294 were readable, and the 675 deleted ones got 404. No file was set aside, and none of 150 sampled ones remained in a segment. |
| `promtool check rules` and `test rules` | Both pass. |

A gateway answers 503 for a blob that it has just deleted, if all disks are then lost and the blob is stored again. That ends with its memory of the tombstone, and needs no import.

## The replaced tests

`lost_found_test.go` and `migration_test.go` cover the removed files' cases for a missing segment, with "importable" for "readable". They lacked a stalled copy over a
file that the store has, which `TestCopyOverASegmentIsSetAsideWheneverItStalls` adds. Three promises are gone, and each needs another program to write in the store:

- A preallocated copy over a listed segment is erased. So is the rest of a copy that stalls exactly after a pair while the index is rebuilt. The copy's source remains.
- A zeroed pair is not kept. `TestImportReplacesAPairWhoseDamageItsOwnerHasNotNoticed` shows the way back.
- A removed index table is not written again. No later commit goes to that index, so it costs one node's records, like any index loss.

## The remainders

The remainders of bugs 172, 260 and 3037, and the leader that has not heard from a forgotten node, are in `docs/limits.md`. The first two break the rule of one writer, and
the others need a loss on more than `f` shards. Bug 379 stays a known issue; no fix was tried.

A search for names that only tests use found `Store.DeletePair` and nothing else in the package. The migration can go only with the support for stores of 81d8f49.
