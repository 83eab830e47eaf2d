# Bug 7525: A snapshot of the S3 catalog could not withdraw a publication that it lacked

- **Found by:** A tester, in the [review of the catalog's upkeep](../reviews/s3-catalog-upkeep.md).
- **Symptom:** An object is published within 10 s before a crash, and a snapshot from before that is served without `finish-restore`. A withdrawal was acknowledged, but the object stayed public by ID until `prune`.
- **Cause:** The row is private, so the withdrawal ends no grant, and only a listing of the cluster finds its random name.
- **Fix:** The grant of content that its key has had as private is added only after the checkpoint has ended, so that snapshot is refused as outdated. Concurrent publications share one replacement.
- **Rejected:** A listing of the cluster after each unclean stop, for which every withdrawal would wait. Grant names that a snapshot can derive, which it would then use a second time.
- **Tests:** `TestS3RefusesASnapshotThatLacksAPublication` and `TestS3PublishesNothingByIDThatASnapshotCannotWithdraw`. They replace the expected failure, which required a publication to succeed while no checkpoint can end.
  For the same reason, `TestS3SnapshotRepeatsNoWithdrawnPublication` now publishes by an upload.
- **Cost:** A publication waits for a certificate, an upload and a deletion of checkpoints, and leaves their tombstone. [7555](bug-7555-signed-url-outlives-s3-deletion.md) has the times. Uploads of new content are unchanged, which is [bug 7941](bug-7941-s3-snapshot-lacks-public-upload.md).
