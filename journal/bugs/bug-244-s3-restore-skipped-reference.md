# Bug 244: Two ACL changes exceeded the 64 that are repaired after a restore

- **Found by:** The model tester `bucket`, with `bucket-restore-misses-skipped-reference`.
- **Symptom:** After a restore, a withdrawn or deleted object stayed public by ID through `s3/NAME/65` or `/66`.
- **Cause:** A repair, and each ACL change of a blocked blob, used 65 numbers. The next repair covered 64.
- **Fix:** A request for a certificate reports `X-Reference-State`, also with 404 and 451. A repair continues for 129 numbers after each live
  or ended reference, and skips only up to the last, so a blocked blob is no special case. A change that a later one has overtaken gets 409
  `OperationAborted`; it used to violate the primary key of `unused_references`.
- **Test:** `TestS3RepairsAnACLAfterSeveralRestoresOfOneBackup`, the three `TestS3RepairsAnACLThatChanged…`,
  `TestS3RepairsManyACLChangesWhileTheBlobIsBlocked` and `TestS3RefusesAnACLChangeThatALaterOneHasOvertaken`.
- **Cost and limits:** At least 129 certificate requests per repair, instead of 64 deletions. Such a request for a blocked blob now asks the
  nodes, so it gets 503 in an outage. A gateway of an earlier release reports no state: the search then follows only live references, and a
  restored catalog postpones the deletion of a blocked object's references.
- **What failed:** The first fix had only certificates. It skipped 64 numbers per change of a blocked blob, and missed what followed two.
