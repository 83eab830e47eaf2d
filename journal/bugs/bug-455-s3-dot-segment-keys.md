# Bug 455: Requests for keys with dot segments were checked as requests for a bucket

- **Found by:** The model tester `slice`, as a lead that another model reproduced in the test.
- **Symptom:** CreateMultipartUpload answered 501 for the keys `.`, `..` and `../a`, which PutObject accepts.
- **Cause:** The check of the query and the route of `/_healthz` used Fiber's normalized path. versitygw routes by the original one.
- **Fix:** Both use the original path.
- **Test:** `TestS3AcceptsKeysWithDotSegments`.
- **Cost and limits:** versitygw refuses a path that leaves the root, as the key `../../a` does, with `InvalidURI`.
