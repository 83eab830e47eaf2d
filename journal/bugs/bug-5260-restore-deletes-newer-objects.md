# Bug 5260 (fixed): A restore deletes the objects that were written since the backup

- **Found by:** A model's review of the S3 restore, before its release.
- **Symptom:** Their content was deleted after `--retention`, also after the restore that `gimbal up` makes by itself. 81d8f49 kept it.
- **Cause:** The restore queued each unnamed retention reference as ordinary garbage.
- **Fix:** It becomes an orphan: garbage that is never due before `gimbal-s3 orphans purge`. `prune` skips all garbage, so it needs no rule for orphans.
- **Test:** `TestRestoreCorrectsEachKindOfChange`, `TestS3RestoreKeepsAnObjectPublicOnlyIfItHasStayedSo`.
