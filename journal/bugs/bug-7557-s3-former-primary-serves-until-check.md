# Bug 7557 (open): A former PostgreSQL primary serves old rows until the next check

- **Found by:** A developer, as the remainder of [bug 7059](bug-7059-s3-former-primary-serves.md). A tester reproduced it.
- **Symptom:** An instance on a primary that still runs answers 200 after the promoted replica's instances have ended its checkpoint. For about 30 s it lists deleted keys, and serves their owner the old content.
- **Cause:** An instance learns of the promotion only from its checkpoint, which it checks every 10 s.
- **Fix:** None was tried. A lease from the replica would refuse all reads whenever that is down. A lease from the cluster, for which the promoted side waits before its first write, would not.
  It needs three parts: each instance renews the lease every few seconds, by its checkpoint or else by a replicated commit; each write compares PostgreSQL's timeline with one in the catalog; and after a
  change, writes wait for the checkpoint's end and one lease. Reads would then fail while both the replica and the cluster's writes are down, and the test would need a real promotion.
- **Test:** The expected failure `TestS3FormerPrimaryServesNothingAfterAPromotion`.
