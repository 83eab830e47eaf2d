# Bug 7012 (fixed): Lost backups of the catalog go unnoticed

- **Found by:** A tester, at d74b435e, while following the runbook GimbalBlobsLost.
- **Symptom:** After all backups had been deleted, `fetch-backup --list` printed nothing and exited with 0, and no new backup was made.
- **Cause:** A backup followed only a change of the catalog.
- **Fix:** Each interval checks the parts of the newest backup, and stores another if one is gone. `--list` fails if there is none.
- **Test:** `TestS3BackupsSurviveTakedowns`; `TestS3FetchesALostCatalogFromTheCluster` now expects the failure of an empty list.
- **Cost:** One certificate for each 32 MiB of the backup, every 10 minutes.
