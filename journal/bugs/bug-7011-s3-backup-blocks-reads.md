# Bug 7011 (fixed): On one core, reads wait for the backup of the catalog

- **Found by:** A tester, at d74b435e, with `review-s3-backup-blocks-reads-on-one-core`.
- **Symptom:** With 3 million objects a read took 2.4 to 2.6 s.
- **Cause:** The copy took the only connection of the pool for reads.
- **Fix:** The copy has a connection of its own. The script's slowest read now takes 0.1 s.
- **Test:** `TestBackupTakesNoConnectionFromReads`.
- **Cost:** None.
