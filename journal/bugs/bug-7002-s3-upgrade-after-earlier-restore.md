# Bug 7002 (fixed): An object that 81d8f49 had restored is lost, or stays public, after the upgrade

- **Found by:** A tester, at d74b435e, with `upgrade-restored-catalog-loses-object` and `upgrade-restored-catalog-keeps-object-public`.
- **Symptom:** A publication, `prune` and a withdrawal erased the object. Without the publication, it stayed public by ID after its withdrawal and its deletion.
- **Cause:** 81d8f49 left the row on an ended reference, and a successor kept the blob. The migration took the ended one for the retention reference, and `prune` ended the successor because the grant was live.
- **Fix:** The migration marks a catalog that 81d8f49 has restored as a backup, so `finish-restore` corrects it. For one that d74b435e has migrated, `prune` gives the row a new retention reference before it ends any successor, and also finds successors through the garbage.
- **Test:** `TestCatalogThatTheEarlierReleaseRestoredNeedsARestore`, `TestPruneUnpublishesTheLostSuccessorOfADeletedObject`, and `TestPruneReplacesASuccessorThatAnEarlierRestoreHasLost`, which replaces a test that expected the public successor to stay. `TestS3MigrationKeepsAWithdrawalThatAnEarlierRestoreHasLost` now removes the mark, as a dump has none.
- **Cost:** Such a catalog does not serve between its migration and `finish-restore`.
