# Bug 265: A failed public upload outlived the deletion of its key

- **Found by:** The model tester `catalog`, with `catalog-deletion-keeps-failed-public-upload`.
- **Symptom:** After a catalog failure, a deletion and a private upload of the same content, the blob was public by ID for `--commit-timeout`.
- **Cause:** Only the public reservations of an existing object's blob were shortened.
- **Fix:** A deletion or private write shortens all public reservations of its key to `--deletion-delay`, or 5 s if that is longer.
- **Test:** `TestDeletionAndPrivateWriteExpireThePublicWritesOfAnAbsentKey`.
- **Cost and limits:** One more statement per such request. A concurrent public write that needs longer to commit gets 503.
