# Bug 7014 (fixed): A retained reference outlives a purge after a restore

- **Found by:** `TestCatalogFollowsTheModel` with 600 seeds, before a release.
- **Symptom:** In 5 seeds, the private reference `s3/retained/B` stayed in the cluster after every purge and `prune`.
- **Cause:** A restore left it to the repeated move to queue a retained reference from the lost interval. That move does nothing once a purge has made the garbage due, and `prune` cannot attribute a name of 81d8f49.
- **Fix:** The restore queues the retained reference itself, with the bucket and release time of the one that it replaces.
- **Test:** `TestPurgeAfterARestoreDeletesARetainedReferenceWhoseMoveHasNotRun`.
- **Cost:** None.
