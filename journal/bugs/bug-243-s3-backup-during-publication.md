# Bug 243: An object that was being published during a backup could not be withdrawn after the restore

- **Found by:** The model tester `bucket`, with `bucket-backup-during-publication-stays-public`.
- **Symptom:** After the restore, `put-object-acl private` and a deletion succeeded, but the object stayed public by ID.
- **Cause:** The backup had allocated `s3/NAME/1` without committing it. `FinishRestore` dropped its reservation, and the check for lost
  references began at `s3/NAME/2`.
- **Fix:** In a restored catalog, an object with an allocated but uncommitted number counts as outdated.
- **Test:** `TestS3WithdrawsAnObjectThatWasBeingPublishedDuringTheBackup`.
- **Cost and limits:** One query more per ACL change. In a restored catalog, the change after a failed one searches for lost references.
