# Bug 347: `gimbal list` waited twice for a paused node

- **Found by** the model tester `storage`, as a lead: 10 s instead of 5 s.
- **Cause:** the search for denials preceded the listing of records, and each had its own timeout of 5 s.
- **Fix:** they run concurrently.
- **Test:** `TestPausedNodeCostsTheBlobListingOneTimeout`.
