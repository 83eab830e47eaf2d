# Bug 8781 (open): a truncated chunked DeleteObjects is executed

- **Found by** a tester, at 8ba071f7 and 611c7015, with `final-clients-s3-document-guards`.
- **Symptom.** A chunk announces more bytes than arrive, and the client closes its half of the connection. If the bytes match the signed SHA-256 and `Content-MD5`, the keys are deleted with 200. That is exactly the signed request.
  With `UNSIGNED-PAYLOAD` it gets 400. With `Content-Length`, a small truncated body gets 500 instead of 400, and deletes nothing.
- **Cause.** Not traced. No fix was tried.
- **Test.** `TestS3DeleteObjectsWithATruncatedChunkDeletesNothing`, an expected failure.
