# Bug 185: The crash of a PostgreSQL backend makes an unreplicated commit visible (open)

- **Found by:** The model tester `standby`, with `standby-backend-crash-loses-moved-file`.
- **Symptom:** The synchronous replica was down, and an unrelated backend got SIGKILL, as from the OOM killer. PutObject got 503, but `rclone move` then
  found the object and deleted its source. The failover lost the object, in 3 of 3 runs. 9e31316 loses it too.
- **Cause:** A gap in the fix of bug 175. `waitForRecoveredCommits` skips its wait if `pg_postmaster_start_time()` is unchanged. After a backend's crash,
  the same postmaster runs recovery.
- **Workaround, not run:** With `restart_after_crash=off`, each recovery has a new postmaster.
- **Test:** `TestUnreplicatedCommitIsInvisibleAfterABackendCrash`, an expected failure. No fix was tried.
