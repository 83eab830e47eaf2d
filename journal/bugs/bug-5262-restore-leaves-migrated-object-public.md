# Bug 5262 (fixed): Restoring a backup of 81d8f49 leaves a newer object public, and without a key

- **Found by:** A model's review of the S3 restore, before its release.
- **Symptom:** That release wrote a public object after the backup, and this one migrated it. The restore attributed its retention reference, but not its grant.
- **Cause:** A name of 81d8f49 was attributed only through a row or the garbage.
- **Fix:** A retention reference that the catalog has derived from the name also attributes it. One that was never migrated stays as it is, as in 81d8f49, and the summary counts the public ones.
- **Test:** `TestRestoreMigratesABackupOfTheEarlierRelease`.
