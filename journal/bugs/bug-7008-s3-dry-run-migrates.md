# Bug 7008 (fixed): A dry run migrates the catalog

- **Found by:** A tester, at d74b435e, with `upgrade-dry-run-migrates-catalog`.
- **Symptom:** After `finish-restore --dry-run`, even without a valid token, the running 81d8f49 answered writes with 503 and could not start again.
- **Cause:** The command opened, and so migrated, the catalog first. By the code, `prune --dry-run` also marked an outdated catalog as a backup.
- **Fix:** `finish-restore` checks its token first. Its dry run applies no migration, and uses a temporary copy of an SQLite catalog of 81d8f49. `prune --dry-run` refuses a catalog that needs a migration, and marks none.
- **Test:** `TestS3DryRunsChangeNoCatalog`, `TestOpenForDryRunAppliesNoMigration`.
- **Cost:** A PostgreSQL catalog of 81d8f49 gets no dry run.
