# Bug 3033: the bytes of a damaged pair can take the space for its repair

- **Found by** the model tester `inode`, with `inode-zeroed-pair-blocks-own-repair` and `inode-killed-upload-blocks-own-repair`.
- **Symptom.** A node had less free space above its reserve than one pair of 25 MB. It stayed `catching_up` with `missing_data` for 330 s, and the blob was on 3 of 4 shards. There are two triggers:
  a pair that ends in zeros, and a kill during an upload to a new segment of a store that has once started empty or old.
- **Cause.** The fix of bug 182 keeps both, because they look like an unfinished copy of a data file. Their bytes stay until the replacement is stored, which needs their space. Before that fix they were erased at once.
- **Why it stays open.** For the first trigger this is reasoning; nothing was built. Undoing that fix would bring back a loss of data.

| Option | Obstacle |
|---|---|
| Erase the pair when its repair is refused | The store cannot tell whether other shards can rebuild it, and the copy may be the last one. It needs a confirmation from the peers, which is untried. |
| Let the replacement use the reserve | Zeros may be a hole, whose erasure returns nothing. Repairs could then use up the space that compaction needs. |

- **Second trigger.** A fix was built for [bug 3036](bug-3036-killed-upload-blocks-own-repair.md) and undone, because it erased data after a rollback ([bug 192](bug-192-stale-unfinished-key-erases-partial-copy.md)).
  The expected failures are `TestOwnPartialWriteIsRemovedAfterACrash` and `TestOwnPartialWriteIsRemovedAfterACrashAndAnImmediateRestart`.
- **Third trigger.** The model tester `extentmap` showed, with `extentmap-second-upgrade-keeps-aborted-upload`, that a node which was rolled back to 253fbd9 and is stopped during a write keeps that pair after its second upgrade.
  253fbd9 keeps key `c`, so its new segment looks like an unfinished copy. Ignoring an outdated `c` would also ignore real copies; it was not built.
  The expected failure is `TestPartialWriteOfAnEarlierReleaseIsRemovedAtTheSecondUpgrade`.
- **Test.** `TestZeroedPairLeavesSpaceForItsRepair`, an expected failure, covers the first trigger.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). A zeroed pair and a killed upload are garbage in a listed segment, and are erased. The expected failures of the first two triggers pass. The third needs a rollback to 253fbd9; its file is set aside.
