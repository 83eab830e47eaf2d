# Bug 259: In a restored catalog, failing deletions still delayed withdrawals

- **Found by:** The model tester `probe`, with `probe-s3-restored-withdrawal-behind-failed-partition`.
- **Symptom:** After `finish-restore`, withdrawals in healthy partitions took 49 s behind 100 deletions in failed ones.
- **Cause:** The search for lost references preceded the timer of bug 251, and held one of 16 workers until the gateway's timeout.
- **Fix:** The timer starts first. A second semaphore keeps the searches of a batch at 16, since 256 concurrent ones could all miss its timeout.
  A deletion acquires it only after one request has succeeded in its partition.
- **Test:** `TestS3StalledDeletionsOfARestoredCatalogDoNotBlockTheirBatch`.
- **Cost:** One more certificate request for each deleted object of a restored catalog.
