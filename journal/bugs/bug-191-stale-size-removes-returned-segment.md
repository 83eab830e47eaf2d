# Bug 191: the fix of bug 287 let a node remove a returned segment after a rollback

- **Found by** the model tester `erase`, with `erase-stale-size-removes-returned-segment`. No release had it.
- **Symptom.** A segment had a zeroed pair, and 253fbd9 started without it after a rollback. It was put back completely, and the node was upgraded on a full disk. The node removed the file, with 4 intact pairs of live blobs. Shown on one node.
- **Cause.** That fix kept the segment's size in key `n`, which 253fbd9 does not update. The file did not exceed it, and a store with a read-only index skips the salvage that guards against stale sizes.
- **Fix.** The fix of [bug 287](bug-287-read-only-index-keeps-deleted-content.md) is undone.
- **Test.** `TestReadOnlyIndexKeepsAReturnedSegmentWithAZeroedPairAfterARollback` fails before the undo and passes after it. The script passes.
- **Cost.** Bug 287 is open again. A truncated segment leaves a stale size too; that is older, and case 5 of [bug 182](bug-182-restore-without-listed-pairs.md).
