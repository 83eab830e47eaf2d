# Bug 174: A multipart copy onto its own key truncated a newer object

- **Found by:** The model tester `replay`, with `replay-s3-self-copy-truncates-new-object`.
- **Symptom:** An upload was acknowledged between CreateMultipartUpload and the first part. aws-cli 2.9 exited 0, and the key had 20 MB of its 25 MB.
- **Cause:** All parts named the new write, with ranges from the old size.
- **Fix:** An upload records its key's object when it begins. A part of a later one gets 409, unless the client names its ETag.
- **Test:** `TestS3SelfCopyRefusesAPartOfAnObjectWrittenSinceItsUploadBegan`.
- **Cost and limits:** One more query per multipart upload, and the optional field `InitialOrigin` in its row.

## Remainder

- **Found by:** The model tester `residual`, with `residual-s3-self-copy-after-head-truncates`: the write came between HeadObject and CreateMultipartUpload.
- **Fix:** Those requests equal a deliberate truncation, so both get 409: a completion whose parts are exactly a proper prefix of its key's object must have named the ETag.
- **Test:** `TestS3SelfCopyTruncatesAnObjectOnlyIfItNamesItsETag`.
- **Cost:** Unlike on AWS, a program that truncates this way must send `x-amz-copy-source-if-match` or `If-Match`. A part has one more optional field. An upload with a part that 253fbd9 recorded is not checked.
