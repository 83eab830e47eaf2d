# Bug 485: A presigned PUT ignored the object headers in its query

- **Found by:** The model tester `probe`, with `probe-s3-presigned-query-headers-ignored`.
- **Symptom:** With `Content-Type` or `Cache-Control` in the signed query, the PUT got 200 and the object had neither.
- **Cause:** `checkQuery` accepted `storedHeaders`, but `getFields` read only the `x-amz-` parameters.
- **Fix:** `getFields` reads both. A request header takes precedence. `Expires` in a presigned query still gets 400 from versitygw, as an unsupported signature version.
- **Test:** `TestS3StoresObjectHeadersFromAPresignedQuery`.
- **Cost:** None. The behaviour was not compared with AWS.
