# Bug 107: A restored catalog deleted the blobs of acknowledged objects

- **Found by:** The model tester `s3`, with `s3-restore-deletes-acknowledged`.
- **Symptom:** After a backup during uploads and a restore, 2 to 7% of the blobs answered 404.
- **Cause:** The backup held the queued deletion of a write in progress, but not the commit that cancelled it.
- **Fix:** The table `reservations` marks those deletions. `backup` removes them from its copy, and `finish-restore` from a restored
  PostgreSQL catalog.
- **Test:** `TestBackupQueuesNoDeletionOfAnUnfinishedWrite`, `TestFinishRestoreKeepsOnlyUnfinishedWrites`.
- **Cost and limits:** One more row per write in progress. A write that never finished keeps its reference after a restore. Writes of a
  253fbd9 instance have no mark, so a backup that was taken while one ran still has the bug.
