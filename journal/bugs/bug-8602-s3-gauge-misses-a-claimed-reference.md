# Bug 8602: `gimbal_s3_unused_references` was 0 during a deletion

- **Found by** CI beside other load: `TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterOne` failed once on PostgreSQL.
- **Symptom.** The test waits for that gauge to be 0, and then holds the next write to the cluster. It held another write than its upload. `gimbal-s3 purge` also tells operators to wait for that gauge
- **Cause.** From the code and the log's times; 40 repetitions on four cores passed, and a [tester](../reviews/fixes-of-imports-streams-and-migrations.md) reproduced it by delaying the query. A claim moves a row to 5 s after its cutoff, and the count ends 5 s after its own. So it missed a row that was claimed between the choice of its cutoff and its query
- **Fix.** The count reaches further by the query's timeout
- **Cost.** The gauge includes references 10 s before they are due, instead of 5
- **Test.** `TestGarbageCountIncludesAClaimWithALaterCutoff`.
