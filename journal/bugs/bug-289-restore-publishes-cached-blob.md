# Bug 289: The restore check publishes a blob that is only cached as public

- **Found by:** The model tester `renew`, with `renew-s3-restore-publishes-cached-blob`. The fix of bug 178 caused it.
- **Symptom:** Public objects were moved to a private bucket, and the catalog was restored as soon as their references were deleted. 7 of 12 got a new, permanent
  public reference. With a restore 65 s later, none did.
- **Cause:** `repairRestoredObject` takes an anonymous HEAD as proof of a public reference. A gateway that did not handle the deletion answers it from its cache for 25 s.
- **Test:** `TestS3RestoreCheckDoesNotPublishABlobThatIsOnlyCachedAsPublic` is expected to fail.
- **Rejected by reasoning; no fix was built:** Repairing every object as private would also withdraw each public object that was uploaded again or copied onto its key since the
  backup. Waiting 60 s after each start would refuse reads of those objects, and delay the repairs and repeated withdrawals that follow them in the check.
- **The fix that is left:** An anonymous read that bypasses the gateway's cache, which the HTTP API lacks.
- **End:** A restore reads the nodes' indexes, never a cache, and adds no public reference. `TestS3RestoredObjectDoesNotDependOnTheReferenceOfAnother` holds the promise ([design](../design/s3-restore.md)).
