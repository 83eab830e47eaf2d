# Bug 172: commits go to an index that lacks a table or its marker

- **Found by** the model tester `unlink`, with `unlink-commit-after-table-removal`.
- **Symptom.** The `.sst` files or `marker.manifest.*` were removed under running nodes, one node at a time. The cluster stayed `healthy`. Uploads 45 s later got 201, and their reads got 503 after a clean restart.
- **Cause.** The fix of bug 165 tracks only the logs and the manifest. Pebble uses its open descriptors and its cache, and the next start sets the whole index aside.
- **Open.** `TestRecordSyncedAfterTheRemovalOfATableOrMarkerSurvivesARestart` is its expected failure. No fix has been tried; a task could compare the directory with the live tables, and reopen the store.
