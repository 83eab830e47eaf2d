# Bug 185: The crash of a PostgreSQL backend makes an unreplicated commit visible

- **Found by:** The model tester `standby`, with `standby-backend-crash-loses-moved-file`.
- **Symptom:** The synchronous replica was down, and an unrelated backend got SIGKILL, as from the OOM killer. PutObject got 503, but `rclone move` then
  found the object and deleted its source. The failover lost the object, in 3 of 3 runs. 9e31316 loses it too.
- **Cause:** A gap in the fix of bug 175. `waitForRecoveredCommits` skips its wait if `pg_postmaster_start_time()` is unchanged. After a backend's crash,
  the same postmaster runs recovery.
- **Fix:** A recovery is identified by the start time and `pg_last_wal_replay_lsn()`, which each crash recovery advances. The last confirmed one is in the
  new table `confirmed_recovery` (bug 3023).
- **Test:** `TestUnreplicatedCommitIsInvisibleAfterABackendCrash`.
- **Cost:** While the replica is down, a backend's crash stops reads, as a restart does. Only PostgreSQL 15 was run.
