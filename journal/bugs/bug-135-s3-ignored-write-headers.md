# Bug 135: Writes ignored Content-Range and If-Unmodified-Since

- **Found by:** The model tester `connector`.
- **Symptom:** A resumed `curl -C` upload replaced a 300,000-byte object with its last 100,000 bytes.
- **Cause:** Only `x-amz-` headers were checked for unsupported features.
- **Fix:** `checkWriteHeaders` refuses both with 501. It also refuses what the same mistake let through: lists of ETags, `If-None-Match` on
  a deletion, conditions on an ACL change, an empty `If-Match` (412), and an empty `x-amz-copy-source` (400), which emptied the object.
- **Test:** `TestS3AppliesOrRefusesEachParameter/write_headers` and `/ETag_lists`.
- **Cost and limits:** None known.
