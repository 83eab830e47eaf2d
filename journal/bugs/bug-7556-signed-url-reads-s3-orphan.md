# Bug 7556: A signed URL read an S3 orphan

- **Found by:** A developer, as the remainder of [bug 7064](bug-7064-signed-url-reads-deleted-s3-object.md). A tester reproduced it.
- **Symptom:** After a restore, a signed token still read an object that was written since the backup. It has no key by which its owner could delete it.
- **Cause:** An orphan kept the reference of its write.
- **Fix:** The collector moves orphans too, as soon as an instance serves. A restore and the migration queue the moves of earlier ones. `orphans list` and the counts take both names of a move as one.
- **Test:** `TestS3SignedURLDoesNotReadAnOrphan`.
- **Cost:** Two writes to the cluster for each orphan, in the background. Content that is not yet an orphan is [bug 7942](bug-7942-signed-url-reads-interrupted-s3-write.md).
