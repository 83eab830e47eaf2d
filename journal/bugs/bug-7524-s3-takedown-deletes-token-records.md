# Bug 7524 (fixed): The takedown of an object lets a restore run beside a serving catalog

- **Found by:** A tester, in the [review of the catalog's upkeep](../reviews/s3-catalog-upkeep.md), with the test below.
- **Symptom:** After `delete --all` of an object with one particular line of text, `finish-restore --force` ran on a copy without a revocation.
- **Cause:** The records of all service tokens were references to the blob of that text.
- **Fix:** Each record has a blob of its own, whose content is its name.
- **Test:** `TestS3RestoreNeedsARevocationAfterTheTakedownOfAnObject`.
- **Cost:** None. The records of d74b435e stay on the shared blob.
