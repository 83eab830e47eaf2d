# Bug 7941: A snapshot of the S3 catalog cannot delete a public upload that it lacks

- **Found by:** A developer, as the remainder of [bug 7525](bug-7525-s3-snapshot-lacks-publication.md).
- **Symptom:** New public content is uploaded within 10 s before a crash, and a snapshot from before that is served without `finish-restore`. The content stays public by ID until `prune`, also after its key is deleted.
- **Cause:** No row of the snapshot names that blob or its grant.
- **Fix:** Every grant is added only after the catalog's [marker](../design/s3-current-catalog.md#markers) has ended, so that snapshot is refused as outdated. This replaces the rule of 7525 for publications.
  An instance whose catalog only a read has confirmed acknowledges no write before it has looked up the marker.
- **Tests:** `TestS3RefusesASnapshotThatLacksAPublicUpload`, which replaces the expected failure because that served the snapshot, and `TestS3SnapshotThatOnlyAReadHasConfirmedAcknowledgesNoWithdrawal`.
  `TestS3SnapshotRepeatsNoWithdrawnPublication` keeps its assertions, and now drops the markers' tombstones.
- **Cost:** A public upload waits for a lookup, a deletion and two transactions, which concurrent ones share, and leaves that tombstone. Each check of the catalog has one more lookup.
  In three alternating runs on busy cores, the median public upload took 31, 40 and 55 ms instead of 31, 20 and 27 ms. 400 concurrent ones took 1.5, 3.1 and 2.8 s instead of 2.5, 1.1 and 2.1 s. Both include [7942](bug-7942-signed-url-reads-interrupted-s3-write.md).
- **Remainder:** The cluster drops the tombstone after the retention, which is [bug 8370](bug-8370-s3-snapshot-outlasts-its-marker.md).
