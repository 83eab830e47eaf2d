# Bug 3042: A restart of a read-only PostgreSQL stopped S3 reads

- **Found by:** The model tester `barrier`, with `barrier-s3-read-only-postgres-stops-reads`. The table `replication_barriers` caused it.
- **Symptom:** With `default_transaction_read_only=on`, every GetObject got 503 after a restart of PostgreSQL.
- **Cause:** The first read after a recovery writes two rows, to confirm that the replicas have all commits.
- **Fix:** That session turns the default off for those two statements.
- **Test:** `TestFirstReadAfterARecoverySucceedsInAReadOnlyDatabase`.
- **Cost:** Two round trips after a recovery. The two rows are written in spite of that default.
