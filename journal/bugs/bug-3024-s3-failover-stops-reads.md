# Bug 3024: A failover of PostgreSQL stops S3 reads (partly open)

- **Found by:** The model tester `standby`, with `standby-failover-stops-reads`.
- **Symptom:** Both servers had `synchronous_standby_names`. The primary failed, and the replica was promoted. GetObject then got 503, although neither that
  server nor the instance had restarted. 9e31316 answered 200.
- **Cause:** A regression from the fix of bug 175. `waitForRecoveredCommits` treats the other server's start time as a restart, and waits for a replica,
  which is the failed primary.
- **Fix:** A server needs no confirmation if `pg_last_wal_receive_lsn()` has reached `pg_last_wal_replay_lsn()`: its last recovery replayed only what a
  primary had sent. A restart or crash resets the former.
- **Test:** `TestReadSucceedsOnAPromotedReplicaWithoutItsOwnReplica`, which also crashes the promoted server.
- **Limits:** By reading, a replica that restarts after its primary's failure still waits, because it looks like a former primary that was started as a standby.
- **Open:** So does one that is promoted after a restart and before new WAL has arrived, since `pg_last_wal_receive_lsn()` stays at the start of its segment (the model
  tester `barrier`, with `barrier-s3-failover-after-replica-restart-stops-reads`). `TestReadSucceedsOnAReplicaThatIsPromotedSoonAfterItsRestart` is expected to fail.
  No fix was built: accepting a lower position would also accept a former primary's unreplicated commits.
- **Failed attempt:** The check accepted a receive position within one segment of the replay position. That test then passed, but so did a read of an unreplicated commit: a former primary that
  is started as a standby reports such a position too, although its `primary_conninfo` reaches no server. `TestReadWaitsOnAFormerPrimaryThatWasStartedAsAStandby` now guards that.
- **Not built:** A server's address does not identify it across a restart, and an unlogged table is emptied by a crash. A periodic write would shorten the time at risk, but not remove it.
