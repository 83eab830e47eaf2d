# Bug 7555: A signed URL read a deleted S3 object until its move

- **Found by:** A developer, as the remainder of [bug 7064](bug-7064-signed-url-reads-deleted-s3-object.md). A tester reproduced it.
- **Symptom:** Directly after DeleteObject's 204, a gateway without a cache answered a signed token with the content.
- **Cause:** The move to a retained reference and the deletion of the old one ran in two background queues, which poll each second. A mass deletion or a stop of all instances delayed them.
- **Fix:** A move names its key, and deletes the old reference itself. Each write executes the moves of its key before it succeeds, like its outbox entries, so a retry waits for those of a failed attempt.
  It leaves to the collector the moves of a blocked blob, and of the blob that the key still has.
- **Rejected:** A private grant for each object, beside a retention reference that no signed token can use. It needs no moves and would fix [7942](bug-7942-signed-url-reads-interrupted-s3-write.md), but adds a write to every upload.
- **Tests:** `TestS3SignedURLEndsWithTheDeletion`, `TestS3SignedURLEndsWithTheReplacement`, `TestS3RepeatedDeletionWaitsForTheEndOfTheSignedURL`.
- **Cost:** A deletion or replacement waits for two writes to the cluster. So the deletion of a private object now gets 503 while the cluster refuses writes, although it holds by key. An upload of a new key has one more query.

Median milliseconds of 40 sequential requests for 4 KB with SQLite, in three alternating runs on 9 cores that other work saturated. The second row includes the fix of [7525](bug-7525-s3-snapshot-lacks-publication.md).
The upload and the withdrawal have no further write to the cluster, and [a paired measurement](../reviews/hidden-writes-and-s3-moves.md) found the upload no slower.

| | Upload | Replacement | Publication | Withdrawal | Private deletion |
|---|---|---|---|---|---|
| Before | 26, 31, 24 | 26, 32, 23 | 26, 36, 26 | 28, 37, 27 | 8, 10, 7 |
| After | 42, 37, 37 | 115, 88, 95 | 124, 96, 101 | 47, 38, 41 | 89, 66, 69 |
