# Bug 225: A restore broke objects whose ACL had changed (partly open)

- **Found by:** The model tester `s3`, with `s3-restore-after-acl-change`.
- **Symptom:** A withdrawn object answered 410 to its owner, and a published one stayed public by ID after `put-object-acl private`.
- **Cause:** An ACL change replaces the reference with one of a random name, which the restored catalog lacks. A public object was read
  without a token.
- **Fix:** Replacements are numbered (`s3/NAME/1`). `put-object-acl` asks whether the object's reference is gone or the next one exists, and
  then skips and deletes the next 64. The read of a public object sends the caller's token after a 404.
- **Test:** `TestS3ChangesTheACLOfAnObjectWhoseACLChangedAfterTheBackup`.
- **Cost and limits:** Two certificate requests and one transaction more per ACL change. Open: deleting or replacing such an object without
  an ACL change first leaves the later reference, so it can stay public by ID (`TestS3DeletesAnObjectThatWasPublishedAfterTheBackup`,
  expected to fail). Deleting 64 names for each object would leave 64 permanent records, so a fix needs a pass over all objects after a
  restore.
