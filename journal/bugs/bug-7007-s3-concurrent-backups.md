# Bug 7007 (fixed): Two instances of an SQLite catalog store an empty backup, or none

- **Found by:** A tester, at d74b435e, with `upgrade-shared-directory-breaks-s3-backup`.
- **Symptom:** After 18 to 22 of 30 stops the newest backup lacked objects, and after 1 to 4 it was an empty catalog.
- **Cause:** Each removed the other's temporary copy, and opening a removed copy created a catalog. By the code, each could also delete the other's unfinished backup.
- **Fix:** A lock beside the catalog covers storing and deleting backups. A copy must exist and have the catalog's ID. The script now finds 0 of 30.
- **Test:** `TestInstancesOfOneCatalogChangeItsBackupsOneAtATime`.
- **Cost:** A paused instance that holds the lock delays the others' backups.
