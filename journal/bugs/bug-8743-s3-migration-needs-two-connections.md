# Bug 8743: The catalog's migration hangs behind a pooler with one server connection (open)

- **Found by:** A tester of [bug 8684](bug-8684-s3-pooler-breaks-migration-lock.md), with `verify-catalog-migration-lock`.
- **Symptom:** PgBouncer has `default_pool_size=1`. A command that migrates a catalog of d74b435e has not ended after 30 s. It succeeds with 2, and at 8ba071f7 with 1.
- **Cause:** The transaction that holds the lock occupies the only server connection, for which the migration waits.
- **Why that fix stays:** Bug 8684 affected poolers with their default size.
- **Considered, not built:** Taking the lock in the transaction of each migration. goose selects the pending migrations before it begins that.
- **Test:** `TestMigrationNeedsOnlyOneConnection`, an expected failure.
