# Bug 247: After a restore, a publication that followed a failed one stayed in effect

- **Found by:** The model tester `rollout`, with `rollout-restore-after-refused-publication`.
- **Symptom:** A withdrawal, a deletion and a replacement succeeded, and the object stayed public by ID.
- **Cause:** The search for lost references began only if `s3/NAME` was deleted or `s3/NAME/1` was live. The failed change had taken that
  number, and the deletion of `s3/NAME` was lost with the catalog.
- **Fix:** An ended reference starts the search too (bug 244). A successful change has the numbers before it deleted at once, not after
  `--deletion-delay`, which gives each a tombstone. In case the catalog is lost before that, a restored one always checks the next 16 numbers.
- **Second fix:** The search still missed a publication after 16 failures that left no record, if the catalog was lost before the collector
  ran. Now no multiple of 16 is given out, and a change gives each such marker that it passes a tombstone before it adds its reference.
- **Test:** `TestS3RepairsAPublicationThatFollowedAFailedOne` and `TestS3RepairsAPublicationThatFollowedManyFailuresWithoutTheCollector`.
- **Cost and limits:** 17 certificate requests instead of 2 per ACL change and deletion in a restored catalog. All 129 would delay the
  deletions of public objects for the rest of its life. Every 15th change of an object costs a certificate request, a deletion and a tombstone.
- **Rejected:** Deleting the numbers of the failed changes before the commit. One of them may still be running, and commit a deleted reference.
