# Bug 112: false missed writes

- **Found by** the model tester `rotation`, with `rotation-notice-writes-only-on-sources`.
- **Symptom.** `ok-to-stop` allowed a stop after which 9 of 12 reads failed.
- **Cause.** Every hinted pair counted as a missed write.
- **Fix.** Only a new record on an authoritative, scanned shard does.
- **Test.** TestOnlyANewRecordOnAnAuthoritativeShardIsAMissedWrite.
- **Cost.** Handovers and degraded periods last until those pairs are stored.
