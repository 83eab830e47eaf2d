# Bug 4016: An ACL change stops waiting for a repair before the failover

- **Found by:** The model tester `publish`, with `publish-s3-repair-wait-ends-before-failover`. The repair before the first use (bug 178) caused it. c227f37 answers 200 after 25 s.
- **Symptom:** The first of two gateways was paused during the restore check. The withdrawal of an object whose reference had been deleted since the backup got 503 twelve
  times in 65 s, although the fallback worked. The next attempt succeeded.
- **Cause:** `getRepairedObject` waits 5 s for the repair, also for a write. By reading, the repair uses three clients, each of which waits 20 s for the paused gateway, and copies are affected too.
- **Test:** `TestS3WithdrawalWaitsForARepairThroughTheFallbackGateway` is expected to fail.
- **Not built:** Apply that timeout only to reads, as the fix of bug 4015 does for the preceding one, and share the preferred gateway among the clients.
- **End:** The restore check no longer exists, so no request waits for a repair. `TestS3RestoreSurvivesAFaultyLinkAndRevivesNoDeletedKey` holds the promise ([design](../design/s3-restore.md)).
