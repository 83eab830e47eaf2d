# Bug 278: s3cmd's copy of a private object stayed public

- **Found by:** The model tester `protocol`, with `protocol-s3cmd-mv-publishes-private-object`.
- **Symptom:** `s3cmd mv` of a private object in a public bucket exited 0, and the result was public by key and by ID.
- **Cause:** s3cmd copies without an ACL, and then sends the source's ACL document. Every document got 501, which s3cmd ignores.
- **Fix:** PutObjectAcl accepts the document that GetObjectAcl returns for a private object. Accepting that of a public one caused bug 284.
- **Test:** `TestS3AppliesTheACLDocumentOfAnotherObject`.
- **Limits:** The copy follows its bucket until s3cmd's second request withdraws it, so it is readable by ID for `--deletion-delay`. The script, which reads
  at once, still shows that. Keeping every copy of a private object private would break publishing by a copy into a public bucket.
- **`--acl-private`:** With that flag s3cmd sends neither `x-amz-acl` nor a document, so the copy follows its bucket (the model tester `renew`, with
  `renew-s3cmd-acl-private-publishes-copy`). The server cannot see the flag, and applies the documented rule for a request without an ACL. The manual now says so.
