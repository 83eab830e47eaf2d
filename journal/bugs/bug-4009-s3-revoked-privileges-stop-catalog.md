# Bug 4009: The catalog needs two undocumented PostgreSQL privileges

- **Found by:** The model tester `standby`, with `standby-revoked-privilege-stops-catalog`.
- **Symptom:** If `pg_locks` is revoked from `PUBLIC`, `serve` and `key list` exit with "permission denied". If `pg_logical_emit_message` is, GetObject and
  PutObject get 503, even without a replica. All of these worked at 9e31316. A role with the default privileges is not affected.
- **Cause:** A regression from the fix of bug 175. `limitWaitingSessions` reads the view on each writing connection, and `waitForRecoveredCommits` calls the
  function before the first read. Only the writes that call `requireReplication` needed that function before.
- **Fix:** Transactions are counted with advisory locks (bug 3022). A commit that must wait for the replicas writes a row of the new table
  `replication_barriers`.
- **Test:** `TestReadNeedsPrivilegesOnlyOnTheCatalogTables`, which also deletes an absent key.
- **Limits:** The role still needs the functions for advisory locks and recovery information, which PostgreSQL grants by default.
