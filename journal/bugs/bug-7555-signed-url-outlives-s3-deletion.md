# Bug 7555 (open): A signed URL reads a deleted S3 object until its move

- **Found by:** A developer, as the remainder of [bug 7064](bug-7064-signed-url-reads-deleted-s3-object.md). A tester reproduced it.
- **Symptom:** Directly after DeleteObject's 204, a gateway without a cache answers a signed token with the content.
- **Cause:** The move to a retained reference and the deletion of the old one run in two background queues, which poll each second. A mass deletion or a stop of all instances delays them.
- **Fix:** None was tried. The deletion would have to wait for both, as it does for a public object's grant. That adds two writes to the cluster to each deletion and replacement.
- **Test:** The expected failure `TestS3SignedURLEndsWithTheDeletion`.
