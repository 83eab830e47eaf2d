# Bug 486: A presigned POST without the optional final CRLF was refused

- **Found by:** The model tester `probe`, with `probe-s3-form-without-final-crlf`.
- **Symptom:** If the body ended with `--BOUNDARY--`, a file above about 4 KB got `MalformedPOSTRequest`.
- **Cause:** versitygw derives `ProposedSize` from `Content-Length`, assumes the CRLF, and fails a read past that size.
- **Fix:** `allowFormWithoutFinalCRLF` adds 2 bytes to that bound. It runs in `GetBucketAcl`, because the reader already has its bound in `PutObject`. The policy's `content-length-range` and `--max-object-size` apply unchanged.
- **Test:** `TestS3AcceptsAFormWithoutAFinalCRLFWithinSizeLimits`.
- **Cost:** The element `ProposedSize` of a form's `EntityTooLarge` error can be 2 bytes above the file's size.
