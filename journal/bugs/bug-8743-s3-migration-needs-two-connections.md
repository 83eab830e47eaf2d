# Bug 8743: The catalog's migration hung behind a pooler with one server connection

- **Found by:** A tester of [bug 8684](bug-8684-s3-pooler-breaks-migration-lock.md), with `verify-catalog-migration-lock`.
- **Symptom:** PgBouncer has `default_pool_size=1`. A command that migrates a catalog of d74b435e has not ended after 30 s. It succeeds with 2, and at 8ba071f7 with 1.
- **Cause:** The transaction that held the lock occupied the only server connection, for which the migration waited.
- **Fix:** The lock's transaction begins on goose's own connection, before goose selects the pending migrations. goose's `BEGIN` continues it, and its `COMMIT` releases the lock, so each call applies one migration.
- **Rejected:** One transaction for all migrations would hold the locks of many tables beside serving instances.
- **Test:** `TestMigrationNeedsOnlyOneConnection`, and `TestConcurrentMigrationsNeedNoSessionLock` for the exclusion.
- **Cost:** PostgreSQL logs `there is already a transaction in progress` once for each migration.
