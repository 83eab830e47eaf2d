# Bug 4009: The catalog needs two undocumented PostgreSQL privileges (open)

- **Found by:** The model tester `standby`, with `standby-revoked-privilege-stops-catalog`.
- **Symptom:** If `pg_locks` is revoked from `PUBLIC`, `serve` and `key list` exit with "permission denied". If `pg_logical_emit_message` is, GetObject and
  PutObject get 503, even without a replica. All of these worked at 9e31316. A role with the default privileges is not affected.
- **Cause:** A regression from the fix of bug 175. `limitWaitingSessions` reads the view on each writing connection, and `waitForRecoveredCommits` calls the
  function before the first read. Only the writes that call `requireReplication` needed that function before.
- **Test:** `TestReadNeedsPrivilegesOnlyOnTheCatalogTables`, an expected failure. No fix was tried.
