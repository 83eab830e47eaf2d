# Bug 284: s3cmd published a copy that it had requested as private

- **Found by:** The model tester `buffer`, with `buffer-s3cmd-private-header-publishes-copy`. The fix of bug 278 caused it.
- **Symptom:** `s3cmd cp`, `mv` and `modify` of a public object with `--add-header=x-amz-acl:private` left a public object, also in a private bucket.
- **Cause:** s3cmd sends the source's ACL document after the copy, whatever its headers are. That fix applied the document of a public object too.
- **Fix:** That half is undone. The document of a public object gets 501, as in 253fbd9, and only that of a private object is applied.
- **Test:** `TestS3AppliesTheACLDocumentOfAnotherObject`.
- **Cost:** `s3cmd setacl --acl-public` gets 501, and s3cmd's copy of a public object in a private bucket is private without `--acl-public`. Both were so in 253fbd9.
