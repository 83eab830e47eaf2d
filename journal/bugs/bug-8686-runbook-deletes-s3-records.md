# Bug 8686: The runbook for lost blobs deleted the records of S3

- **Found by:** A tester, with `final-operator-runbook-deletes-s3-records`.
- **Symptom:** The last step of GimbalBlobsLost deletes the lost blobs that have no file, among them the records of S3. A later restore revives a deleted access key, and a trial restore is accepted beside a serving instance on PostgreSQL, which then exits.
- **Cause:** An instance stores its catalog's records at its start, but the runbook restarted only one on SQLite. Nothing stored the record of a deleted key again.
- **Fix:** Step 6 restarts any instance, and uploads the record of each deleted key, whose content is the name of its reference. The script follows the runbook, so a copy of it has the new step, and passes.
- **Not covered:** The loss of the reference as well as the content, which is [bug 8741](bug-8741-deleted-access-key-returns-after-loss.md).
- **Test:** `TestRunbookRepairsTheRecordOfADeletedAccessKey` runs the runbook's command.
- **Cost:** None.
