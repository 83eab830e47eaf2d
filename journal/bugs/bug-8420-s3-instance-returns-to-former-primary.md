# Bug 8420: An S3 instance returns to the former primary under the lease of the promoted replica

- **Found by:** A tester of [bug 7557](bug-7557-s3-former-primary-serves-until-check.md), with `check-s3writes-instance-returns-to-former-primary`.
- **Symptom:** The primary is cut off, its replica is promoted, and an instance writes there. Once the former primary is reachable again, the same instance serves deleted and replaced objects, and answers 404 for a new one. In two runs, 99% of about 2,000 reads were wrong, until the instance exited as outdated.
- **Cause:** A new connection goes to the first host of the URL. The pool followed the timeline of its newest connection, so it dropped those to the promoted replica, whose lease was still valid.
- **Fix:** A host with a lower timeline is refused, and the next one is tried, until no connection to the higher one has been used for a whole lease. That limit lets an instance follow `pg_upgrade`, which resets the timeline.
- **Test:** `TestPoolDoesNotReturnToAFormerPrimary`.
- **Cost:** A mutex and a reading of the clock for each query.
