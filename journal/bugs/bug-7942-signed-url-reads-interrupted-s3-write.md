# Bug 7942: A signed URL reads the content of an interrupted S3 write

- **Found by:** A developer, as the remainder of [bug 7556](bug-7556-signed-url-reads-s3-orphan.md).
- **Symptom:** An upload has stored its content, and then crashes or loses the gateway's reply. A signed token that names the blob reads it until `prune` makes it an orphan, also after an equal object is deleted.
- **Cause:** The retention reference precedes the row, and the catalog knows nothing of it until a listing.
- **Fix:** A write records its reference in the table `pending_writes` before the cluster gets it, and commits only by removing that row. A failed write has its reference deleted.
  Any instance ends a write whose row has not been renewed for 30 s. It makes stored content an orphan, since a snapshot may lack the commit, and the orphan's move ends the signed URL.
- **Rejected:** Storing the content under a retained name, with a readable reference after the commit. That adds a write to the cluster to every upload, and a kind of grant to the restore.
- **Tests:** `TestS3SignedURLDoesNotReadAnInterruptedWrite`, `TestS3SignedURLDoesNotReadTheWriteOfACrashedInstance`, `TestWriteDoesNotCommitAfterItsReferenceHasBecomeAnOrphan`. The model test records its writes too.
- **Cost:** One more transaction for each upload, copy and completion, and one every 5 s while the cluster stores it. A failed write leaves a tombstone. A write gets 503 if its instance or the catalog pauses for 30 s during it.
  In three alternating runs on busy cores with SQLite, the median private upload took 12, 16 and 20 ms instead of 18, 12 and 15 ms, and 3.0, 2.7 and 2.6 ms of the instance's CPU time instead of 2.6, 2.3 and 2.6 ms.
- **Not covered:** The content is readable during the write, and after a crash for those 30 s or until an instance runs ([bug 8372](bug-8372-signed-url-reads-uncommitted-s3-write.md)). Only `prune` finds a write that began after a snapshot which is served later.
