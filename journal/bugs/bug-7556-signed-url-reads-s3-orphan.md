# Bug 7556 (open): A signed URL reads an S3 orphan

- **Found by:** A developer, as the remainder of [bug 7064](bug-7064-signed-url-reads-deleted-s3-object.md). A tester reproduced it.
- **Symptom:** After a restore, a signed token still reads an object that was written since the backup. It has no key by which its owner could delete it.
- **Cause:** An orphan keeps the reference of its write. By reading, so does the content of an interrupted write, also after an equal object is deleted.
- **Fix:** None was tried. The collector could move orphans too, if `orphans list`, `prune` and a second restore counted both names of a move as one. `gimbal-s3 orphans purge` ends the access.
- **Test:** The expected failure `TestS3SignedURLDoesNotReadAnOrphan`.
