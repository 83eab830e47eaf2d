# Bug 135 (open)

S3 writes ignore `Content-Range` and `If-Unmodified-Since`, so a resumed `curl -C` upload replaces the object with its tail. Upload whole objects.

**Found by** the model tester `connector` at 253fbd9. The cause is from reading the code.

- Promises: S2 (anything else answers NotImplemented), B1, B2.
- Trigger: `curl -C 200000 -T FILE PRESIGNED_URL` (a resumed upload, with Content-Range) exits 0 and replaces a 300,000-byte object with 100,000 bytes. PUT and DELETE also ignore a failing If-Unmodified-Since, and replace or delete the object. AWS's behaviour for these headers was not checked. Related to bugs 106 and 121, but through headers.
- Control: a non-matching If-Match instead; the object stays intact.
- Cause: internal/s3/fields.go:49 refuses only x-amz- fields, and the write preconditions in internal/s3/write.go have no If-Unmodified-Since. The gateway's handlePut does refuse Content-Range.
- Fix: refuse Content-Range on PutObject and UploadPart; evaluate or refuse If-Unmodified-Since on writes and deletions.
- Repeats: the script exited 1 in 2 of 2 runs, and its control 0 in 1 of 1, at 253fbd9. The cause is from reading the code; the fix is untried.
