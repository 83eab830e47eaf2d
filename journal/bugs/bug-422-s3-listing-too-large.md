# Bug 422: A listing above 4 MiB answered 500

- **Found by:** The model tester `s3`, with `s3-listing-too-large`.
- **Symptom:** 900 keys of mostly apostrophes could not be listed.
- **Cause:** A page was limited only by its row count, and versitygw refuses a larger document.
- **Fix:** A page ends once its keys have 3 MiB as XML.
- **Test:** `TestPageOfEscapedKeysFitsInAResponse`.
- **Cost and limits:** Such a page has fewer entries than requested, as S3 allows.
