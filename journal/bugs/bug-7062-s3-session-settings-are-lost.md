# Bug 7062: A pooler or a reload made S3's commits asynchronous

- **Found by:** A tester, after d74b435e, with `clients-pgbouncer-drops-session-settings` and `clients-s3-reload-disables-synchronous-commit`.
- **Symptom:** Behind PgBouncer in transaction mode, or after a reload from `remote_apply` to `off`, acknowledged objects were lost in a failover or crash. A paused instance kept its lock.
- **Cause:** The settings were made once for each connection, and `remote_apply` was not pinned.
- **Fix:** The first statement of each transaction repeats them.
- **Test:** `TestTransactionNeedsNoSettingOfItsSession`.
- **Cost and limit:** No further round trip. The wait for the replicas after a recovery was still once per connection, which was bug 7553.
