# Bug 7528 (fixed): `prune` makes orphans of objects that are deleted while it runs

- **Found by:** A tester, in the [review of the catalog's upkeep](../reviews/s3-catalog-upkeep.md), by the output of `retest-catalog-rolling-prune`.
- **Symptom:** `prune` and `orphans list` named content that had been deleted by request, as if the catalog had lost its key.
- **Cause:** The listing had the retention reference, but its move to `s3/retained/` had finished before the scan, so neither a row nor garbage named it.
- **Fix:** Garbage with a retained reference also accounts for the one that it has replaced. The script, which also purges, printed 212 orphans before and 6 afterwards.
- **Test:** `TestPruneMakesNoOrphanOfAnObjectThatIsDeletedAfterItsListing`.
- **Cost:** None. Content whose retention also ends during the run is still reported, which loses nothing.
