# Bug 264: A restore undoes queued deletions and withdrawals

- **Found by:** The model tester `catalog`, with `catalog-restore-drops-queued-withdrawal`.
- **Symptom:** Objects that were deleted or withdrawn within 15 s before a restore stayed public by ID.
- **Cause:** Until it is due, a deletion exists only in the catalog. The manual compared `--deletion-delay` with the backup's age instead of the
  deletion's.
- **Fix, for withdrawals:** A withdrawal leaves a later private reference in the cluster. The restore check makes an object private if its last permanent
  reference is private and an earlier one is still public.
- **Test:** `TestS3RestoreKeepsAQueuedWithdrawal`.
- **Cost and limits:** The check takes two certificate requests per unchanged object instead of one. The object is public until the check reaches it, and then by ID for
  `--deletion-delay`. A withdrawal that was killed just before its commit is applied too. By reading, the check misses a blocked object, which has no certificate, and
  keeps the reference of a publication that was in progress during the backup (bug 266).
- **Open, for deletions and replacements:** `TestS3RestoreKeepsAQueuedDeletion` is expected to fail. Two promises of 253fbd9 conflict: a deleted object stops being
  readable after `--deletion-delay`, and a restore recovers it if that delay exceeds the backup's age. Nothing distinguishes a mistaken deletion from an intended
  one, so a record in the cluster that the restore applies would destroy the data that the second promise saves. It was therefore not built.
- **Open, for an earlier release:** A withdrawal by 253fbd9 leaves no numbered reference, so the check does not repeat it (the model tester `barrier`, with
  `barrier-s3-restore-drops-old-withdrawal`). It has no test of its own. The fix also caused bugs 286 and 3043.
- **End:** A deletion or withdrawal ends its grant before it is acknowledged, and a restore keeps a row public only if that grant is live. A deleted object returns, but private. `TestS3RestoreKeepsAnObjectPublicOnlyIfItHasStayedSo` holds the promise ([design](../design/s3-restore.md)).
