# Bug 8001: the removal of an index file that was being written destroyed the index

- **Found by** a tester of [bug 7356](bug-7356-removed-index-tables.md), with `test-losses-index-removal-under-load`.
- **Symptom.** All files of four running nodes' indexes are removed repeatedly under load. In 2 of 2 runs the indexes were set aside as corrupt, and every saved blob got 503.
- **Causes.** The nodes' logs showed all three.
  - The store kept a table by opening its path after Pebble had closed it. So a removal during a flush or a compaction lost the table, and the removal of a log starts a flush.
  - The removal of a table's incomplete copy forced a reopen.
  - So did the removal of a manifest just after its restore.
- **Fix.** The store keeps the descriptor through which the table was written, and writes a removed copy again. In the script, all 5,875 uploads then succeeded, and the sampled reads were right.
- **Test.** `TestRecordsSurviveTheRemovalOfAFileThatIsBeingWritten`, with one case for each cause.
- **Cost.** None. A new table needs one `open` fewer.
