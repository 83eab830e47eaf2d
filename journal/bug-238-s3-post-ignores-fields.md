# Bug 238 (open)

A presigned POST ignores the fields `x-amz-acl` and `Content-MD5`, so a private upload can become public. Use `acl`.

**Found by** the model tester `connector` at 253fbd9. The cause is from reading the code.

- Promises: S2, S7, S8.
- Trigger: a presigned POST with the signed field `x-amz-acl=private` to a public bucket answers 204, and an anonymous GET answers 200. A POST with a wrong `Content-MD5` field answers 204. The standard form field is `acl`, and AWS's behaviour was not checked. Related to bug 206, with another cause.
- Control: the fields `acl` and `x-amz-checksum-crc32` give 403 and 400.
- Cause: internal/s3/fields.go:24 overwrites `x-amz-acl` with the absent `acl`. PutObject does not check the form's content-md5.
- Fix: apply or refuse `x-amz-acl` in a form; compare content-md5 with the digest in storeBody.
- Repeats: the script exited 1 in 2 of 2 runs, and its control 0 in 1 of 1, at 253fbd9. The cause is from reading the code; the fix is untried.
