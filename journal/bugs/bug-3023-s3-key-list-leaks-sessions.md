# Bug 3023: `key list` leaks a PostgreSQL session while the replica is down

- **Found by:** The model tester `standby`, with `standby-key-list-leaks-sessions`.
- **Symptom:** 40 runs of `gimbal-s3 key list` failed, and left 24 sessions waiting for the synchronous replica, or 20 in a second trial. Nothing but
  `max_connections` bounds them. At 9e31316, all 40 succeeded and left none.
- **Cause, by reading:** A regression from the fix of bug 175. The first read commits a log message in `waitForRecoveredCommits`. After the timeout, pgx
  sends the cancel request from a goroutine, and the process can exit first.
- **Fix:** The confirmation of a recovery is stored in the catalog instead of each process, so a new process reads without a commit. Before that confirmation,
  all readers write the same row, so that one session waits for the replica and the others end at `lock_timeout`.
- **Test:** `TestS3KeyListLeavesNoSessionWhileTheReplicaIsDown`, `TestAbandonedFirstReadsLeaveAtMostOneSession`.
- **A replaced test:** `TestFirstReadFromAServerWaitsForItsReplica` required this bug: that a new process fails on a server that has not restarted.
  `TestFirstReadFromARestartedServerWaitsForItsReplica` restarts the server, and checks an old and a new instance.
- **Cost:** The new table `confirmed_recovery`, which earlier releases ignore.
