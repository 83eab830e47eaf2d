# Bug 5261 (fixed): Restoring a backup of 81d8f49 deletes the writes that were in progress during it

- **Found by:** A model's review of the S3 restore, before its release.
- **Symptom:** A public upload that was acknowledged after the backup lost its only reference at once, and a private one in a PostgreSQL dump after `--retention`.
  The upgrade of a catalog that 81d8f49 had once restored did the same to the public ones.
- **Cause:** The schema's migration took every reservation for a failed write, also those that the earlier restore had made never due.
- **Fix:** The migration drops such a reservation unless its key has the blob, and `finish-restore` first marks those of a dump.
- **Test:** `TestRestoreKeepsWhatTheEarlierReleaseWasWritingDuringTheBackup`.
