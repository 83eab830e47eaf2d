# Bug 7001 (fixed): `prune` deletes the objects that a nearly current catalog lacks

- **Found by:** A tester, at d74b435e, with `limit-stale-catalog-prune-deletes-objects`.
- **Symptom:** After a crash and a start from a snapshot that lacked the last second, `prune` deleted 8 of 8 acknowledged objects.
- **Cause:** It took a missing row for a failed write.
- **Fix:** It makes an orphan of every retention reference without a row, as a restore does.
- **Test:** `TestPruneKeepsContentWithoutARowAsAnOrphan`. The tests that expected `prune` to free space now purge the orphans first, and keep their assertions.
- **Cost:** The content of failed writes takes space until `orphans purge`.
