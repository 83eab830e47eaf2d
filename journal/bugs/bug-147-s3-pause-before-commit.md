# Bug 147: An abandoned abort or bucket change could commit late

- **Found by:** A model, which reproduced a lead by holding SQLite's write lock.
- **Symptom:** AbortMultipartUpload, CreateBucket, DeleteBucket and a change of CORS committed after their client had closed its connection,
  so they could undo its later request.
- **Cause:** They confirmed the client before their transaction, and could then wait for a lock or be paused.
- **Fix:** They confirm it again with their rows locked, so a later request is ordered after them.
- **Test:** `TestS3ChangeThatIsAbandonedBeforeItsTransactionFails`.
- **Cost and limits:** One more round trip to the client. On SQLite, all other writes wait for it, at most 5 s.
