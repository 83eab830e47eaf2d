# Bug 469: a deletion without a race got `reservation_overtaken`

- **Found by** a model tester, as a lead. It was shown in the simulation, after `DELETE ?all=true`.
- **Cause:** the deletion first commits a tombstone of the legacy reference, and took the marker of bug 418 in it for a deleted blob.
- **Fix:** that marker counts as no effect.
- **Test:** `TestDeletionAfterDeleteAllReportsNoEarlierEffect`.
- **Cost:** none.
