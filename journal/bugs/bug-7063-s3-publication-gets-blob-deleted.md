# Bug 7063: A publication got 410 although nobody had deleted its blob

- **Found by:** A tester, after d74b435e, with `clients-s3-publication-gets-blob-deleted`.
- **Symptom:** With `--retention 0s`, an upload that had arrived earlier replaced the object during a publication, which got `BlobDeleted`.
- **Cause:** Only a write with a higher sequence explained a missing blob.
- **Fix:** The publication reads the row again, and gets 409 if it names another object.
- **Test:** `TestS3PublicationOfAnObjectThatAnEarlierUploadReplacesIsAConflict`.
- **Cost:** None.
