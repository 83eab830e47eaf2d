# Bug 7057: An S3 download outlived the deletion of its key

- **Found by:** A tester, at d74b435e, with `connector-download-outlives-deletion-of-reused-key` and `record-s3-download-outlives-deletion-without-catalog`.
- **Symptom:** An anonymous download received all of a deleted or withdrawn object 70 s later, if the key was reused within 5 s, or the instance had lost its database.
- **Cause:** The download ended only if it saw a missing or private row. Another object's row and an error both let it continue, as did an error of its key check.
- **Fix:** It continues only while the row names its blob and allows the caller, and for 30 s without an answer; the key check has the same bound. The owner may finish a replaced
  object, unless the key's deletion marker, which later writes now keep, is newer than that object.
- **Test:** `TestDownloadEndsAlthoughItsKeyIsReused`, `TestDownloadEndsWhileItsRowCannotBeRead`, `TestKeyThatCannotBeCheckedCountsAsRevoked`.
- **Cost:** A replacement resets the downloads of others than the owner, and a catalog outage of 30 s resets all. A deletion writes one more row, kept for a week.
