# Bug 244: Two ACL changes exceeded the 64 that are repaired after a restore (partly open)

- **Found by:** The model tester `bucket`, with `bucket-restore-misses-skipped-reference`.
- **Symptom:** After a restore, a withdrawn or deleted object stayed public by ID through `s3/NAME/65` or `/66`.
- **Cause:** A repair, and each ACL change of a blocked blob, used 65 numbers. The next repair covered 64.
- **Fix:** A repair asks for the certificates of the next 129 numbers, continues after each live one, and skips only up to the last. A
  blocked blob skips no number in a catalog that was never restored. A change that a later one has overtaken gets 409 `OperationAborted`;
  it used to violate the primary key of `unused_references`.
- **Test:** `TestS3RepairsAnACLAfterSeveralRestoresOfOneBackup`, `TestS3RepairsAnACLThatChangedWhileItsBlobWasBlocked`,
  `TestS3RepairsAnACLThatChangedOnceInARestoredCatalogWhileItsBlobWasBlocked` and `TestS3RefusesAnACLChangeThatALaterOneHasOvertaken`.
- **Cost and limits:** At least 129 certificate requests per repair, instead of 64 deletions. Open: a blocked blob has no certificates, so in a
  restored catalog it still skips 64 numbers. A further restore misses what follows two such changes
  (`TestS3RepairsAnACLThatChangedTwiceInARestoredCatalogWhileItsBlobWasBlocked`, expected to fail), or one if the blob is blocked during the
  repair. The gateway's API does not tell a deleted reference from an unused name without deleting it, so the search cannot follow deleted ones.
