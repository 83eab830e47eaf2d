# Bug 7521 (fixed): A snapshot of the S3 catalog publishes a withdrawn object again

- **Found by:** A developer, by the code. A tester reproduced it with `retest-catalog-copy-repeats-publication`.
- **Symptom:** A snapshot was taken during a publication, which a withdrawal and a crash followed within 10 s. Served from the snapshot, the object was public by key and by ID, in 2 of 2 runs.
- **Cause:** The snapshot still had the add of the grant, and its row named the grant, so the add outranked the tombstone.
- **Fix:** An add that the outbox has claimed ends if its grant has a tombstone. Only a request outranks one. A read by key treats such a grant as withdrawn, not as pending. A deletion of all references leaves no tombstone of the grant, so publications after a takedown are unaffected.
- **Test:** `TestS3SnapshotRepeatsNoWithdrawnPublication`.
- **Cost:** One certificate for a read that gets 404 by ID during a publication. If the owner has deleted a grant by ID, a repeated publication that gets 503 is not finished later, and needs a new call.
