# Bug 165: commits go to an unlinked write-ahead log

- **Found by** the model tester `segment`, with `segment-commit-into-unlinked-log`.
- **Symptom.** After a cleanup of `*.log` under running nodes, uploads got 201 and were gone after a clean restart.
- **Cause.** Writes and syncs of an unlinked file succeed, and Pebble flushes no memtable when it closes.
- **Fix.** Before a batch counts as durable, every 2 s and at the shutdown, the index checks that the paths of its logs and manifest still
  name them. For a log it flushes the memtables. For the manifest it stops writing and reopens, since a flush would remove needed logs.
- **Tests.** TestRecordsSurviveTheRemovalOfTheLog, TestRecordsSurviveTheReplacementOfTheLogByACopy, TestRemovedManifestEndsSyncsAndRequiresReopen.
- **Cost.** One `stat` per log and manifest at each sync of the index. A crash within about 2 s of the removal still loses the log's
  earlier records; the counters then show the store as old.
- **Tried.** `os.SameFile` is false for every result of a `vfs.FS`, which wraps them.
