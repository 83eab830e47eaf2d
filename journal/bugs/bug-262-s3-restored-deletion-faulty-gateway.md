# Bug 262: One faulty gateway stopped the deletions of a restored catalog

- **Found by:** The model tester `replay`, with `replay-s3-restored-deletion-alternates-gateways`.
- **Symptom:** Behind an edge with a read-only or paused gateway, a deleted object was public by ID after 180 s.
- **Cause:** All 18 certificate requests of the search for later references had to succeed at their first attempt.
- **Fix:** They get an immediate retry, and all but the first the default retry budget. A duplicate is removed, and a deletion that fails does not
  repeat its search. The script took 29 and 33 s with a read-only gateway, and 34 s with a paused one.
- **Test:** `TestS3RestoredCatalogDeletesAnObjectBesideAReadOnlyGateway`.
- **Cost and limits:** A partition that fails during a search can lengthen that batch by 30 s.
