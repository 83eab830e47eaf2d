# Bug 8682: Behind a pooler, S3 served old rows from a former primary

- **Found by:** A tester of [bug 8420](bug-8420-s3-instance-returns-to-former-primary.md), with `final-clients-pooler-reads-former-primary`.
- **Symptom:** PgBouncer in transaction mode reaches PostgreSQL through an address that moves to the promoted replica, and keeps its connections to the former primary. 7,847 of 12,676 reads missed an acknowledged write.
- **Cause:** The timeline was read once for each connection, but the pooler gives each transaction any of its own. A lease that was renewed through the promoted replica covered reads from the former primary.
- **Fix:** Behind a pooler, each query and transaction reads the timeline in the same transaction, and is refused if that is lower than one used within a lease. The connection is closed inside that transaction, so the pooler drops its connection to the former primary.
- **Test:** `TestQueryBehindAPoolerRefusesAFormerPrimary`.
- **Cost:** Behind a pooler, a read takes four round trips instead of two, and a transaction one more. After a promotion, each of the pooler's old connections can fail one request with 503. Any new connection takes one or two more round trips.
