# A source without data counted as intact

- **Found by:** model tester `rotation`.
- **Symptom:** Three disk replacements, each begun at `healthy`, lost 13 of 16 blobs.
- **Cause:** The verdict took a held slot for a complete one.
- **Fix:** A node tracks which slots it completed as their owner, and reports `PartialSlots` and `DamagedSlots` as a source. After a restart it scans its index, so no disk format changes.
- **Test:** `TestSourceWithoutAllDataCountsAsFailed`, `TestSourceReportsTheStateOfItsFormerSlots`.
- **Cost and limits:** Longer `degraded` periods. A source of an earlier release reports neither field. Writes that a source missed while it was down, and whose records it lacks, count as missed writes.
