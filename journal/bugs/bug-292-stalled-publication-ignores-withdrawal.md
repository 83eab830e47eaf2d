# Bug 292: A stalled publication of a private object ignores a later withdrawal

- **Found by:** The model tester `publish`, with `publish-s3-stalled-publication-ignores-withdrawal`. c227f37 has it too.
- **Symptom:** `put-object-acl --acl public-read` waited for a paused gateway, or its instance was paused for 20 s. Another instance acknowledged `--acl private`.
  The publication then got 200 instead of 409, and the object was public by key and by ID. The requests overlap, so the history is linearizable.
- **Cause:** The withdrawal of a private object changes no reference, and ends only existing reservations. `ReserveReference` ignores `WithdrawnNumber`, and before
  `AllocateReference` the withdrawal leaves no record.
- **Test:** `TestS3StalledPublicationOfAPrivateObjectFailsAfterAWithdrawal` is expected to fail.
- **Not built:** Count withdrawals in the object's details, and make `ReserveReference` refuse a publication that began with a lower count.
- **End:** A withdrawal counts as a write of its key even if it changes nothing. The publication then gets 409, or its grant is tombstoned. See [the redesign](../design/s3-grants.md). Tests: `TestS3PublicationThatStallsBeforeItsCommitIsRefusedAfterALaterWrite`, `TestS3LateGrantDoesNotUndoALaterWrite`.
