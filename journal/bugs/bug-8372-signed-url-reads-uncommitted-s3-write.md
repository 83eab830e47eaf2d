# Bug 8372: A signed URL reads an S3 write that has not committed (open)

- **Found by:** A developer, as the remainder of [bug 7942](bug-7942-signed-url-reads-interrupted-s3-write.md).
- **Symptom:** An instance crashes after an upload has stored its content. A signed token of that owner that names the blob reads it, also if an equal object was deleted earlier. That ends after 30 s, once any instance runs.
- **Cause:** The retention reference precedes the row, and a signed token reads through it.
- **Why it is open:** A gateway decides a signed read from the cluster alone, and the cluster is the same before and after the commit. So any fix needs a second write to the cluster in every upload, after its commit.
  The upload would use a retained name, and the outbox would add the readable reference. A restore now takes a live retained reference for a deletion, so it would need new rules, beside instances of d74b435e. This was not built.
  An expiry on the first reference needs that second write too, and would lose a committed object after a crash.
- **Test:** `TestS3SignedURLReadsNoUncommittedWriteWhileNoInstanceRuns`, an expected failure.
