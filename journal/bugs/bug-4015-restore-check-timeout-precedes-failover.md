# Bug 4015: The check of a restored object timed out before a failover

- **Found by:** The model tester `renew`, with `renew-s3-restored-read-skips-repair-at-failover`. The fix of bug 3044 caused it.
- **Symptom:** With the first of two gateways paused during the restore check, a withdrawal got 503 after 5 s, and GetObject answered 200 without repairing its object.
- **Cause:** The timeout of the check equalled the client's timeout for one gateway.
- **Fix:** It applies only to reads. A copy or an ACL change waits for the fallback.
- **Test:** `TestS3WithdrawalOfAnUncheckedObjectWaitsForTheFallbackGateway`.
- **Open:** Such a read still skips the repair, which the check in the background makes later. `TestS3ReadRepairsARestoredObjectThroughTheFallbackGateway` is expected to fail.
  A longer timeout was not built: it would delay reads while the cluster refuses writes, and the repair's own 5 s would then end in 503, as before bug 3044 was fixed.
- **End:** The restore check no longer exists: every row is repaired before anything serves. `TestS3RestoreSurvivesAFaultyLinkAndRevivesNoDeletedKey` holds the promise ([design](../design/s3-restore.md)).
