# Bug 122: A lower-case checksum algorithm made an object unreadable

- **Found by:** The model tester `s3`, with `s3-copy-checksum-case`.
- **Symptom:** After `copy-object --checksum-algorithm sha256`, every GetObject with checksums answered 500.
- **Cause:** The name was stored as sent, and then used to look up a field.
- **Fix:** CopyObject and the lookup convert it to upper case, which also repairs stored rows.
- **Test:** `TestS3AppliesOrRefusesEachParameter/checksum_algorithm_case`.
- **Cost and limits:** None known.
