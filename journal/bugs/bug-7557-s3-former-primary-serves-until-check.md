# Bug 7557: A former PostgreSQL primary serves old rows until the next check

- **Found by:** A developer, as the remainder of [bug 7059](bug-7059-s3-former-primary-serves.md). A tester reproduced it.
- **Symptom:** An instance on a primary that still runs answers 200 after the promoted replica's instances have ended its checkpoint. For about 30 s it lists deleted keys, and serves their owner the old content.
- **Cause:** An instance learns of the promotion only from its checkpoint, which it checks every 10 s.
- **Fix:** An instance serves under a lease of 10 s, which it renews every 2 s by looking up its checkpoint and marker, or else by a commit that the synchronous replicas confirm.
  The catalog stores PostgreSQL's timeline. On another one, each transaction waits until an instance has ended the marker and one more lease has passed. A pool drops its connections to another timeline than its newest one.
- **Rejected:** A lease from the replica alone, which would refuse all reads whenever that is down.
- **Tests:** `TestS3FormerPrimaryServesNothingAfterAPromotion` now promotes a real replica, where the expected failure only ended the checkpoint. Also `TestS3RenewsItsLeaseWhileTheReplicaIsDown`,
  `TestS3RenewsItsLeaseWhileTheClusterConfirmsNoCheckpoint` and `TestPoolDropsItsConnectionsToAFormerPrimary`.
- **Cost:** After a promotion, writes wait for 10 to 12 s, and need a cluster that accepts writes. Reads get 503 after 10 s in which both the replica and the cluster's writes are down. Each instance makes two lookups and two queries every 2 s.
- **Not covered:** Instances of d74b435e have no lease. `gimbal-s3 key` does not wait for one. A pooler hides the timelines of its connections.
