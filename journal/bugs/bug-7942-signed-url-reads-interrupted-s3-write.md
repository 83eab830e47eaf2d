# Bug 7942 (open): A signed URL reads the content of an interrupted S3 write

- **Found by:** A developer, as the remainder of [bug 7556](bug-7556-signed-url-reads-s3-orphan.md).
- **Symptom:** An upload has stored its content, and then crashes or loses the gateway's reply. A signed token that names the blob reads it until `prune` makes it an orphan, also after an equal object is deleted.
- **Cause:** The retention reference precedes the row, and the catalog knows nothing of it until a listing.
- **Possible fix:** Store the content under a retained name, and add a readable reference after the commit. That adds a write to the cluster to every upload, and a kind of grant to the restore. It was not tried.
- **Test:** The expected failure `TestS3SignedURLDoesNotReadAnInterruptedWrite`.
