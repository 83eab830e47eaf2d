# Bug 7063: A publication got 410 although nobody had deleted its blob

- **Found by:** A tester, after d74b435e, with `clients-s3-publication-gets-blob-deleted`.
- **Symptom:** With `--retention 0s`, an upload that had arrived earlier replaced the object during a publication, which got `BlobDeleted`.
- **Cause:** Only a write with a higher sequence explained a missing blob.
- **Fix:** The publication reads the row again, and gets 409 if it names another object.
- **Elsewhere:** `clients-s3-writers-record` had two uploads with 410 during failovers. By reading, the add of a replaced object's grant gave that
  if the check of its row then failed. It now gives the catalog's 503.
- **Test:** `TestS3PublicationOfAnObjectThatAnEarlierUploadReplacesIsAConflict`, `TestMissingBlobIsReportedOnlyForAConfirmedGrant`.
- **Cost:** None.
