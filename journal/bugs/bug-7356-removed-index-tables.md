# Bug 7356: a job that removed index tables destroyed their records

- **Found by** a tester, as [bug 172](bug-172-commit-after-table-removal.md). Its fix was removed with the [one-writer store](../design/one-writer-store.md), and the loss was a row of `docs/limits.md` at d74b435e.
- **Symptom.** A cleanup job removes the `.sst` files or markers under running nodes. Each node rebuilds its index without records. On more than `f` shards at once, those are lost.
- **Cause.** The store noticed the removal, but no longer had the content.
- **Fix.** The fix of bug 172 is back: the store keeps every table open, and writes a removed table or marker again within 2 s and at its shutdown. That erases nothing, and so has no part in the losses that the one-writer store ended.
  It now checks the manifest alone, because a check of the logs has since become a state of the flush loop.
- **Tests.** `TestRemovedTablesAndMarkersAreRestored` and `TestTableThatCannotBeRestoredRequiresReopen` replace `TestRemovedTableOrMarkerRequiresReopen`, which required the loss.
- **Cost.** One descriptor per table. A table that is restored passes through memory.
- **The manifest** was left open at first, since Pebble appends to it. The store now copies it from its descriptor, and moves that to the copy between two of Pebble's calls (`manifest_file.go`).
  It does so before the next acknowledgement, and only if the index's directory is still the same one. Any other directory or manifest still ends all writes, and the store reopens.
  The test of the removal of all files showed a second cause: Pebble opens tables lazily, and took a missing one for corruption if it came before the restore. It now reads the kept descriptor.
  `TestRecordsSurviveTheRemovalOfTheManifest` and `TestRemovedManifestIsRestoredAfterAWriteError` show both. The test that required a reopen after the manifest's removal now removes the directory.
- **Limit.** No node can prevent a removal while it is stopped, or within 2 s of a crash: the bytes then exist nowhere.
