# Bug 8681: One lost blob made `finish-restore` fail for good

- **Found by:** A tester, with `final-operator-s3-restore-stops-at-lost-blob`.
- **Symptom:** An object was deleted after the backup, and its blob is lost. `finish-restore` exits with 1, also with `--force`, so the catalog serves no object. `prune` stopped likewise at an object that it had to repair.
- **Cause:** Both add a new retention reference, and treated `content_lost` ([bug 7981](bug-7981-s3-key-of-a-lost-blob-refuses-writes.md)) as a passing failure.
- **Fix:** Both delete the new reference, whose record the shards have merged. The restore drops the object and makes it an orphan, so an import still recovers its content by ID. `prune` prints `skip-lost`, and leaves the row and its references.
  With that alone, the script failed at the lost blob of a checkpoint, to which the restore adds a usage record. It now uploads that content, which is the checkpoint's name.
- **Rejected:** Keeping the row with the new reference, which has no certificate.
- **Tests:** `TestRestoreMakesAnOrphanOfADeletedObjectWhoseBlobIsLost`, `TestRestoreUploadsALostCheckpoint` and `TestPruneSkipsAnObjectWhoseBlobIsLost`.
- **Cost:** The cluster takes about 10 s to report each lost blob, for 32 at a time in a restore. `--dry-run` writes nothing, so it does not predict these drops.
