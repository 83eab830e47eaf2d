# Bug 8760: A restore revives a deleted access key whose lost record no instance has stored again (open)

- **Found by:** The fix of [bug 8741](bug-8741-deleted-access-key-returns-after-loss.md), as its remainder.
- **Symptom:** All disks with the record of a deleted key are lost, and a backup from before the deletion is restored before an instance has restarted with the current catalog. The key works again. A restart does not help if d74b435e recorded the deletion.
- **Cause:** In the first case neither the cluster nor the restored catalog knows of the deletion, so nothing can tell the key from a valid one. In the second, d74b435e has removed the key's row without adding one to `recorded_keys`.
- **Considered, not built:** Filling `recorded_keys` from a listing of the cluster's references after the upgrade. That reads every partition.
- **Test:** `TestDeletedAccessKeyStaysDeletedAfterTheLossOfItsRecordAndCatalog`, an expected failure.
