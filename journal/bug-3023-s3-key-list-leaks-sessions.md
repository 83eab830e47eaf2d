# Bug 3023: `key list` leaks a PostgreSQL session while the replica is down (open)

- **Found by:** The model tester `standby`, with `standby-key-list-leaks-sessions`.
- **Symptom:** 40 runs of `gimbal-s3 key list` failed, and left 24 sessions waiting for the synchronous replica, or 20 in a second trial. Nothing but
  `max_connections` bounds them. At 9e31316, all 40 succeeded and left none.
- **Cause, by reading:** A regression from the fix of bug 175. The first read commits a log message in `waitForRecoveredCommits`. After the timeout, pgx
  sends the cancel request from a goroutine, and the process can exit first.
- **Test:** `TestS3KeyListLeavesNoSessionWhileTheReplicaIsDown`, an expected failure. No fix was tried.
