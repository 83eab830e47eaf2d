# Bug 7006 (fixed): The takedown of an empty file deletes every backup of the catalog

- **Found by:** A tester, at d74b435e, with `review-empty-file-takedown-loses-backups`.
- **Symptom:** After `block` of an empty object, `fetch-backup` failed with 451. After `delete --all`, no backup was listed.
- **Cause:** The marker at the end of each backup was a reference to the empty blob, which any owner can hold.
- **Fix:** The marker has random content, and is not downloaded. A backup of d74b435e whose marker is gone is listed if a part under 32 MiB shows its end.
- **Test:** `TestS3BackupsSurviveTakedowns`, `TestBackupWithoutItsMarkerIsListedOnlyIfItIsWhole`.
- **Cost:** `fetch-backup` of d74b435e cannot read a new backup.
