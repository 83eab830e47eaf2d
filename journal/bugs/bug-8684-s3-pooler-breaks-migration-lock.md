# Bug 8684: Behind a pooler, the catalog's migration hung or failed the start

- **Found by:** A tester, with `final-clients-pooler-upgrade`.
- **Symptom:** Two instances start together behind PgBouncer in transaction mode. One waits for a lock that was left on a pooled session, or both exit with `column ... already exists`.
- **Cause:** goose locks a session, and the pooler ran the lock, the migrations and the unlock in different ones.
- **Fix:** An open transaction on another connection holds the same advisory lock, so it also excludes a migration by d74b435e.
- **Test:** `TestConcurrentMigrationsNeedNoSessionLock`.
- **Cost:** A migration used two connections, until the fix of [bug 8743](bug-8743-s3-migration-needs-two-connections.md).
