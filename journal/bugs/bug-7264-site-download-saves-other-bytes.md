# Bug 7264: a download of a compressed file saved other bytes

- **Found by** a tester, at d74b435e (`field2-site-download-saves-other-bytes`).
- **Symptom.** With `?download=NAME`, Chromium saved a site's `.gz` file decompressed.
- **Cause.** The attachment had the manifest's `Content-Encoding`.
- **Fix.** Such an attachment has no encoding, and the type `application/octet-stream`.
- **Cost.** None.
- **Test.** `TestAttachmentOfASiteHasNoContentEncoding`.
