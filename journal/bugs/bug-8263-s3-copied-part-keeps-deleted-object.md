# Bug 8263: A signed URL read a deleted S3 object through the part of an unfinished copy

- **Found by:** A tester, with `hunt-clients-s3-copied-part-keeps-deleted-object`.
- **Symptom:** A multipart copy was abandoned, aborted during a part, or removed with its bucket. After the source's deletion and a purge, a signed URL still read it, until the upload's expiry.
- **Cause:** A copied part has a reference to the source's whole blob, which the token's scope included. In the last two cases, nothing deleted it.
- **Fix:** That scope excludes `s3-part/`. A part that finds its upload ended has its reference deleted, and so have the parts of a deleted bucket.
- **Tests:** `TestSignedTokenReadsThroughNoPartReference`, `TestPartOfAnEndedUploadIsDeleted`.
- **Cost:** DeleteBucket has two more statements for each unfinished upload.
- **Remainder:** Replaced and interrupted parts are [bug 8371](bug-8371-s3-replaced-part-survives-purge.md).
