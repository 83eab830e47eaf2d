# Bug 121: Conditions in a presigned URL were ignored

- **Found by:** The model tester `s3`, with `s3-presigned-conditions-ignored`.
- **Symptom:** A presigned deletion with a false `IfMatchSize` deleted the object.
- **Cause:** SDKs move `x-amz-` headers into the query, where versitygw does not read them.
- **Fix:** `checkQuery` refuses them with 501. The CRC-32 of an empty body, which the JavaScript SDK adds to every presigned upload, stays
  ignored.
- **Test:** `TestS3AppliesOrRefusesEachParameter/presigned_conditions`.
- **Cost and limits:** Such values must be signed as headers.
