# Bug 145: CopyObject ignored its range

- **Found by:** A model, which reproduced a lead.
- **Symptom:** With `x-amz-copy-source-range`, CopyObject stored the whole source. Without a source, the request replaced the object with
  its empty body.
- **Cause:** versitygw reads the header only for UploadPartCopy.
- **Fix:** Every other write with that header gets `NotImplemented`.
- **Test:** `TestS3RefusesParametersThatItWouldIgnore/copy_range`.
- **Cost and limits:** None known.
