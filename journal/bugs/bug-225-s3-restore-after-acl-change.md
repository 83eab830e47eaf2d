# Bug 225: A restore broke objects whose ACL had changed

- **Found by:** The model tester `s3`, with `s3-restore-after-acl-change`.
- **Symptom:** A withdrawn object answered 410 to its owner, and a published one stayed public by ID after `put-object-acl private`, a
  deletion or a replacement.
- **Cause:** An ACL change replaces the reference with one of a random name, which the restored catalog lacks. A public object was read
  without a token.
- **Fix:** Replacements are numbered (`s3/NAME/1`). `put-object-acl` asks whether the object's reference is gone or the next one exists, and
  then skips and deletes the next 64. In a catalog that has ever been restored, the collector does the same for each deleted or replaced
  object. A blocked blob has no certificates, so its next 64 are always deleted. The read of a public object sends the caller's token after
  a 404.
- **Test:** `TestS3ChangesTheACLOfAnObjectWhoseACLChangedAfterTheBackup` and `TestS3DeletesAnObjectThatWasPublishedAfterTheBackup`.
- **Cost and limits:** Two certificate requests and one transaction more per ACL change, and two such requests per deletion in a restored
  catalog. A repair leaves 64 permanent records. Bugs 244 and 247 replaced the fixed skip with a search.
