# Bug 5300: An S3 publication that got 451 took effect

- **Found by:** A model tester, with a proxy that ran `gimbal block` between a publication's commit and its grant.
- **Symptom:** `put-object-acl` got 451 `BlobBlocked`, but the row was public. Its outbox entry failed every 5 s for as long as the block lasted. After
  `gimbal unblock`, the object was public by key and by ID.
- **Cause:** The gateway refused a public reference to a blocked blob, although the catalog had already committed it.
- **Fix:** A service token may add any reference to a blocked blob. The publication precedes the block and succeeds, and reads get 451 as for any other
  public reference. S3 still refuses, before its commit, to publish an object that it finds blocked.
- **Rejected:** Answering 200 and keeping the entry leaves a backlog that never returns to 0. Undoing the commit is a second write that a crash can lose.
- **Test:** `TestS3PublicationSucceedsIfABlockFollowsItsCommit`.
