# Bug 8371: A replaced S3 part survived its upload and a purge

- **Found by:** A developer, as the remainder of [bug 8263](bug-8263-s3-copied-part-keeps-deleted-object.md).
- **Symptom:** A part was uploaded or copied, and then replaced or interrupted. After the upload's end, the source's deletion and a purge, its owner still read the content by ID, for up to a week.
- **Cause:** The end of an upload deleted the references of its current parts, and the catalog knew no others.
- **Fix:** The table `part_blobs` records each blob before the cluster gets the part's reference. The end of the upload deletes them all. They last until then, since the parts of one blob share a reference.
- **Test:** `TestS3DeletesReplacedPartsWithTheirUpload`.
- **Cost:** One more transaction for each part.
- **Not covered:** The reference still expires by itself if an instance of d74b435e stores the part or ends the upload ([bug 8624](bug-8624-s3-previous-release-keeps-replaced-part.md)). A part that is being stored when the upload ends was [bug 8540](bug-8540-s3-late-part-survives-its-abort.md).
