# Bug 175: A timed-out commit was visible without its replica

- **Found by:** The model tester `catalog`, with `catalog-rclone-move-loses-unreplicated`.
- **Symptom:** PutObject got 503, but `rclone move` then found the object and deleted its source. The failover lost the object.
- **Cause:** At a timeout, pgx sends a cancel request. PostgreSQL then stops waiting for the synchronous replica, and makes the commit visible.
- **Fix:** Writing connections send no cancel request, so an abandoned commit keeps waiting in the server. An instance opens no writing connection
  while 10 of its sessions have unfinished transactions. Recovery also makes such a commit visible (the model tester `residual`, with
  `residual-s3-primary-restart-loses-moved-file`), so the first read after each start of the server waits for one replicated commit.
- **Test:** `TestTimedOutCommitIsInvisibleUntilItIsReplicated`, `TestCommitOfAClosedConnectionIsInvisibleUntilItIsReplicated`,
  `TestTimedOutCommitOfAnAssumedRoleIsInvisibleUntilItIsReplicated`, `TestFirstReadFromARestartedServerWaitsForItsReplica`.
  `TestTimedOutCommitsHoldABoundedNumberOfSessions` and `TestCommitOnALostConnectionReleasesItsPoolEntry` guard the bounds.
- **Cost and limits:** While the replica is down, a restart of the primary stops reads too.
  Up to 19 commits per process hold their sessions and locks until the replica returns. A new connection takes one or two more queries, not timed.
  An administrator who cancels or terminates a waiting session still makes its commit visible, and so does an instance of 253fbd9.
- **The first fix failed:** It kept the commit's context alive while `pg_stat_activity` showed a slow commit. The model tester `replica` showed that
  pgx also cancels after a read error (`replica-closed-connection-cancels-commit`), and that an assumed role cannot see that view's details
  (`replica-set-role-cancels-commit`). It is removed.
