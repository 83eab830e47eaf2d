# Bug 8370: A snapshot of the S3 catalog that lacked a grant was accepted after the retention

- **Found by:** A developer, as the remainder of [bug 7941](bug-7941-s3-snapshot-lacks-public-upload.md), whose fix reopened it for [publications](bug-7525-s3-snapshot-lacks-publication.md).
- **Symptom:** Content becomes public within 10 s before a crash, no instance runs for 7 days, and an earlier snapshot is then served without `finish-restore`. A withdrawal is acknowledged, but the content stays public by ID.
- **Cause:** The cluster has dropped the marker's tombstone, and an absent marker counted as proof.
- **Fix:** If the checkpoint's era is that old, the instance lists the cluster before it acknowledges a write, adds a grant or replaces the checkpoint. A live grant with its ID that neither a row nor the outbox names makes the catalog outdated.
  Each check that passes advances that era, so a catalog that keeps serving is never listed.
- **Rejected:** Refusing every catalog with an old era, which would refuse the current one too. Replacing the checkpoint in each era, which takes an upload and outdates the exact snapshots of an idle catalog.
- **Tests:** `TestSnapshotThatLacksAGrantIsOutdatedAfterTheTombstoneOfItsMarkerIsDropped`, `TestCurrentCatalogListsItsGrantsOnlyAfterARetentionWithoutACheck`. Both use a fake gateway.
  `s3-snapshot-outlasts-marker` uses a cluster with a retention of 2 minutes. Without the fix, the withdrawal got 200 and the content stayed public. With it, the snapshot exits as outdated, and the current catalog withdraws.
- **Cost:** One transaction in each era. After 7 days without an instance, or an upgrade of a catalog that has had no write for as long, writes wait for a listing, which [needs `f + 1` shards](bug-8562-s3-failed-partition-stops-an-idle-catalog.md) of each partition. Reads do not wait. The instance then keeps a hash of each grant's name in memory.
- **Not covered:** A first checkpoint has no era. An instance replaces it at its start, unless the cluster refuses uploads from then until the crash ([bug 8623](bug-8623-s3-first-checkpoint-outlasts-its-marker.md)).
