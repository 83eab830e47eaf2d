# Bug 7523 (fixed): A dump of 81d8f49 is served beside a catalog that only d74b435e has served

- **Found by:** A developer, by the code. A tester reproduced it with `retest-catalog-dump-beside-d74b435e`.
- **Symptom:** A dump with another oldest bucket started, and a deletion in it gave 410 in the current catalog, in 2 of 2 runs.
- **Cause:** The check looked only for identifying records on blobs of their own, which d74b435e does not store.
- **Fix:** That release keeps the blob of its first checkpoint, which is named after its oldest bucket. A catalog that has never served now reads that blob for each of its buckets.
- **Test:** `TestS3RefusesACopyWithAnotherOldestBucketThanThePreviousReleaseHasServed`.
- **Cost:** One more read for each bucket at the first start.
