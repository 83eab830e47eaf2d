# Bug 8742: `finish-restore --dry-run` omits the objects that a restore drops as lost (open)

- **Found by:** The fix of [bug 8681](bug-8681-s3-restore-stops-at-lost-blob.md), as a lead. A tester showed it with `verify-catalog-outage-resembles-loss`.
- **Symptom:** Two objects were deleted after the backup, and three of four nodes lack their data files. The dry run prints no change, and the restore drops both. After an import of the files, a second restore of the same backup brings both back.
- **Cause:** The restore learns of the loss from the answer to a new reference, which a dry run does not write. The listing does not show it.
- **Considered, not built:** Reading each such blob in a dry run. A failed read does not tell a loss from an outage. A gateway answers `content_lost` only to the write of a reference, so a fix needs a new read-only request.
- **Test:** `TestDryRunPredictsTheDropOfALostBlob`, an expected failure.
