# Bug 247: After a restore, a publication that followed a failed one stayed in effect

- **Found by:** The model tester `rollout`, with `rollout-restore-after-refused-publication`.
- **Symptom:** A withdrawal, a deletion and a replacement succeeded, and the object stayed public by ID.
- **Cause:** The search for lost references began only if `s3/NAME` was deleted or `s3/NAME/1` was live. The failed change had taken that
  number, and the deletion of `s3/NAME` was lost with the catalog.
- **Fix:** An ended reference starts the search too (bug 244). A successful change has the numbers before it deleted at once, not after
  `--deletion-delay`, which gives each a tombstone. In case the catalog is lost before that, a restored one always checks the next 16 numbers.
- **Test:** `TestS3RepairsAPublicationThatFollowedAFailedOne`.
- **Cost and limits:** 17 certificate requests instead of 2 per ACL change and deletion in a restored catalog. All 129 would delay the
  deletions of public objects for the rest of its life. A miss now needs 16 consecutive changes of one object that fail without leaving a
  record, and then the loss of the catalog before the collector has followed the next publication.
