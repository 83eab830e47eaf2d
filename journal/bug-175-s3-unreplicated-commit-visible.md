# Bug 175: A timed-out commit was visible without its replica (partly open)

- **Found by:** The model tester `catalog`, with `catalog-rclone-move-loses-unreplicated`.
- **Symptom:** PutObject got 503, but `rclone move` then found the object and deleted its source. The failover lost the object.
- **Cause:** At a timeout, pgx sends a cancel request. PostgreSQL then stops waiting for the synchronous replica, and makes the commit visible.
- **Fix:** The request gets its 503, and the commit keeps waiting. It is cancelled only once the current primary shows no slow commit, which means
  that its connection is lost.
- **Test:** `TestTimedOutCommitIsInvisibleUntilItIsReplicated`. `TestCommitOnALostConnectionReleasesItsPoolEntry` guards the pool.
- **Cost and limits:** Such commits hold their connections and locks until the replica returns. A restart of the primary still makes them visible (not
  run).
- **Open:** pgx also sends the cancel request after a read error, as when a proxy closes the waiting connection (the model tester `replica`, with
  `replica-closed-connection-cancels-commit`). `TestCommitOfAClosedConnectionIsInvisibleUntilItIsReplicated` is expected to fail. Suppressing that
  request was not tried, for lack of time. It would leave one waiting session per closed connection, which needs a bound.
