# Bug 172: commits go to an index that lacks a table or its marker

- **Found by** the model tester `unlink`, with `unlink-commit-after-table-removal`.
- **Symptom.** The `.sst` files or `marker.manifest.*` were removed under running nodes, one node at a time. The cluster stayed `healthy`. Uploads 45 s later got 201, and their reads got 503 after a clean restart.
- **Cause.** The fix of bug 165 tracks only the logs and the manifest. Pebble uses its open descriptors and its cache, and the next start sets the whole index aside.
- **Fix.** Tables and markers are immutable. The store keeps every table open, checks their names every 2 s and at the shutdown, and writes a removed one again. If that fails, it reopens, and so reports the lost index at once.
- **Tests.** `TestRecordSyncedAfterTheRemovalOfATableOrMarkerSurvivesARestart`, `TestRemovedTablesAndMarkersAreRestored`, `TestTableThatCannotBeRestoredRequiresReopen`.
  With the tables removed under all four nodes of a cluster, 6 of 6 blobs were unreadable after a restart, and now none is.
- **Cost.** One descriptor per table, and one `stat` per table every 2 s. A table that is restored passes through memory.
- **Rejected without a trial.** Only reopening: a cleanup job that runs on all nodes would then destroy every index at once.
- **Limit.** A crash within 2 s of the removal still loses that node's index.

## Later

The [one-writer store](../design/one-writer-store.md) no longer writes a removed file again. It still notices the removal within 2 s and reopens, so no later
commit goes to that index (`TestRemovedTableOrMarkerRequiresReopen`). A job that removes these files on more than `f` shards at once destroys their records.
