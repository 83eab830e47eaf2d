# Bug 7356: a job that removed index tables destroyed their records

- **Found by** a tester, as [bug 172](bug-172-commit-after-table-removal.md). Its fix was removed with the [one-writer store](../design/one-writer-store.md), and the loss was a row of `docs/limits.md` at d74b435e.
- **Symptom.** A cleanup job removes the `.sst` files or markers under running nodes. Each node rebuilds its index without records. On more than `f` shards at once, those are lost.
- **Cause.** The store noticed the removal, but no longer had the content.
- **Fix.** The fix of bug 172 is back: the store keeps every table open, and writes a removed table or marker again within 2 s and at its shutdown. That erases nothing, and so has no part in the losses that the one-writer store ended.
  It now checks the manifest alone, because a check of the logs has since become a state of the flush loop.
- **Tests.** `TestRemovedTablesAndMarkersAreRestored` and `TestTableThatCannotBeRestoredRequiresReopen` replace `TestRemovedTableOrMarkerRequiresReopen`, which required the loss.
- **Cost.** One descriptor per table. A table that is restored passes through memory.
- **Open.** The removal of the manifest still destroys the index. Pebble appends to it, so a fix would have to move its descriptor to a copy between two writes, and tell a removed file from a replaced directory. That was not tried.
  No node can prevent a removal while it is stopped, or within 2 s of a crash.
  The expected failure is `TestRecordsSurviveTheRemovalOfTheManifest`.
