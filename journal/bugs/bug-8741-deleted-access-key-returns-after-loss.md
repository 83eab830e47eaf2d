# Bug 8741: A restore revives a deleted access key whose record the cluster has lost (open)

- **Found by:** The fix of [bug 8686](bug-8686-runbook-deletes-s3-records.md), as a lead. A tester showed it with `verify-catalog-deleted-key-returns`.
- **Symptom:** A key is deleted, and all disks of its record's partition are lost. The instance restarts and serves. After a later restore of a backup from before the deletion, the key reads a private object.
- **Cause:** The catalog forgets a deleted key once the cluster has its record, so nothing stores that again. The runbook finds the records in a listing, which lacks this one.
- **Considered, not built:** Keeping each deleted key and its token in the catalog, and storing the records at each start. That helps only if the current catalog outlives the disks.
- **Test:** `TestDeletedAccessKeyStaysDeletedAfterTheLossOfItsRecord`, an expected failure.
