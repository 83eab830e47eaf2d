# Bug 5263 (fixed): An outdated copy of the S3 catalog serves and prunes

- **Found by:** A model's review of the S3 restore, before its release.
- **Symptom:** A PostgreSQL dump or a snapshot that was served without `finish-restore` showed withdrawn objects as public, and its `prune` released every newer object.
- **Cause:** Only `gimbal-s3 backup` marked its copies.
- **Fix:** A [checkpoint](../design/s3-restore.md#recognising-an-outdated-copy) in the cluster. What it misses is in the [limits](../../docs/limits.md#s3).
- **Test:** `TestS3RefusesAnOutdatedCopyOfItsCatalog`, `TestS3RefusesAnOutdatedCopyFromBeforeTheUpgrade`, `TestS3StopsWhenItsCatalogBecomesOutdated`.
