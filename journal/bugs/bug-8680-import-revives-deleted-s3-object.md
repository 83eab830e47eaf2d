# Bug 8680: After an import, a signed URL read an S3 object whose deletion was acknowledged

- **Found by:** A tester, with `final-operator-import-revives-deleted-s3-object`.
- **Symptom:** A client deletes an object between `declare-lost` and `import --restore`, and gets 204. After the import, its signed URL reads it again, until an instance restarts or the retention ends.
- **Cause:** The cluster knew no reference of the blob, so it refused the retained one. The move then ended without a tombstone of the old name, which the import restored.
- **Fix:** A move that a write of the key has queued deletes the old reference in that case too.
- **Rejected:** The same for every move. A `finish-restore` before the import drops all objects whose records are lost, and their tombstones would leave nothing to recover. Those moves now have no key, like those of orphans.
- **Tests:** `TestDeletionEndsAReferenceThatTheClusterHasLost` and `TestRestoreBeforeAnImportEndsNoLostReference`.
- **Cost:** An object that is deleted or replaced while its records are lost has no retention. The deletion of an object after `gimbal delete --all` writes one more tombstone.
