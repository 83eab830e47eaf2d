# Bug 7000 (fixed): A copy of the catalog with another ID is served, and prunes the current one's objects

- **Found by:** A tester, at d74b435e, with `upgrade-early-catalog-copy-erases-objects` and `upgrade-old-dump-is-not-refused`.
- **Symptom:** A copy from before the first `serve`, or a dump of 81d8f49 with another oldest bucket, was accepted. After its `prune`, the current catalog answered 410 for 10 of 10 objects.
- **Cause:** Each such copy got its own ID and first checkpoint, so no checkpoint showed it to be outdated. Yet `prune` adopted the other ID through a shared access key or bucket.
- **Fix:** `key create` gives a new catalog its ID. A catalog that has never served is outdated if a copy has recorded one of its buckets or keys. `prune` adopts no ID, and refuses while a copy has a live checkpoint. See the [design](../design/s3-current-catalog.md).
- **Test:** `TestS3RefusesACopyFromBeforeTheFirstStart`, `TestS3RefusesACopyOfTheEarlierReleaseWithAnotherOldestBucket`, `TestPruneLeavesTheReferencesOfACopyWithAnotherID`.
- **Cost:** The first start of a catalog reads one blob for each bucket and access key.
