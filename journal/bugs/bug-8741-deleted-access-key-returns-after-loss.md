# Bug 8741: A restore revived a deleted access key whose record the cluster had lost

- **Found by:** The fix of [bug 8686](bug-8686-runbook-deletes-s3-records.md), as a lead. A tester showed it with `verify-catalog-deleted-key-returns`.
- **Symptom:** A key is deleted, and all disks of its record's partition are lost. The instance restarts and serves. After a later restore of a backup from before the deletion, the key reads a private object.
- **Cause:** The catalog forgot a deleted key once the cluster had its record, so nothing stored that again. The runbook finds the records in a listing, which lacks this one.
- **Fix:** The table `recorded_keys` keeps each recorded key with its owner, and no secret. After each start, an instance stores their records again with its service token, and retries until that succeeds.
- **Rejected:** Queuing the keys in `deleted_keys` again would keep their tokens forever, and delay a new deletion and the other cleanup. A table in `migrations/compatible` would also cover deletions that d74b435e records, but `key list` would then keep that release from starting.
- **Not covered:** [Bug 8760](bug-8760-s3-restore-precedes-repair-of-key-record.md).
- **Test:** `TestDeletedAccessKeyStaysDeletedAfterTheLossOfItsRecord`, which now waits for the record before the restore, and `TestRecordedKeyIsListedOnceAfterItIsForgotten`.
- **Cost:** One row for each deleted key, and one small upload for it in the background of each start.
