# Bug 3024: A failover of PostgreSQL stops S3 reads (open)

- **Found by:** The model tester `standby`, with `standby-failover-stops-reads`.
- **Symptom:** Both servers had `synchronous_standby_names`. The primary failed, and the replica was promoted. GetObject then got 503, although neither that
  server nor the instance had restarted. 9e31316 answered 200.
- **Cause:** A regression from the fix of bug 175. `waitForRecoveredCommits` treats the other server's start time as a restart, and waits for a replica,
  which is the failed primary.
- **Test:** `TestReadSucceedsOnAPromotedReplicaWithoutItsOwnReplica`, an expected failure. No fix was tried.
