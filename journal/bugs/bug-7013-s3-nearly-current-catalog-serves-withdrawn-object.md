# Bug 7013 (fixed): A nearly current catalog serves a withdrawn object

- **Found by:** A tester, at d74b435e, in the limit that `limit-stale-catalog-prune-deletes-objects` tests; a developer reproduced this part.
- **Symptom:** After a crash and a start from a snapshot that lacked a withdrawal, an anonymous GetObject got the content.
- **Cause:** The read of a public row that got 404 by ID was repeated as the bucket's owner, because the grant might not have been added yet.
- **Fix:** It is repeated as the owner only while the outbox has the add of that grant. Otherwise a caller other than the owner gets 410.
- **Test:** `TestS3ServesNoWithdrawnContentFromANearlyCurrentCatalog`.
- **Cost:** None for a read that succeeds at once. One that gets 404 takes a query of the catalog and another request.
