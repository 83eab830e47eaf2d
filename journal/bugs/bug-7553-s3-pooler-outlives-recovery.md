# Bug 7553: Behind a pooler, reads showed a write that the replica lacked

- **Found by:** A tester, after d74b435e, with `retest-s3-pooler-across-recovery`. It is the remainder of bug 7062.
- **Symptom:** The replica was down, an upload waited for it, and the primary crashed and restarted. Behind PgBouncer, three of three reads returned that upload, which had got 503 and which a failover loses.
- **Cause:** The wait for the replicas after a recovery ran once for each connection, and the pooler kept the connections.
- **Fix:** If a connection announces another process ID than its session has, that wait follows each query outside a transaction. A check before the query would miss a recovery during which the pooler holds it.
- **Test:** `TestReadBehindAPoolerWaitsForTheReplicasAfterARecovery`.
- **Cost:** One more round trip for each query behind a pooler, not timed. One for each new connection otherwise.
