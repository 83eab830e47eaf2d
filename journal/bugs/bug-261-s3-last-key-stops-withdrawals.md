# Bug 261: Deleting the last access key stopped withdrawals

- **Found by:** A model, which reproduced a lead on the real programs.
- **Symptom:** A withdrawn and a deleted object were public by ID 90 s after `key delete`. So was an upload in progress that had been refused with
  403.
- **Cause:** The collector took its tokens only from existing keys. A write published its reference before it checked its key again.
- **Fix:** `key delete` retains the token for the collector. It is removed once `--commit-timeout` has passed and the owner has a working key or no
  unused reference. A write also checks its key before its reservation.
- **Test:** `TestS3FinishesWithdrawalsAfterTheLastKeyIsDeleted`, `TestS3DeletedKeyPublishesNoUpload`.
- **Cost and limits:** The new table `retained_tokens`, which 253fbd9 ignores. A token stays in the catalog for at least 10 minutes after its key.
- **Open:** If all of the owner's tokens are revoked, the deletions wait for a new key (`TestS3FinishesWithdrawalsAfterTheLastTokenIsRevoked`,
  expected to fail). Another owner's token can delete only all references of a blob, and no call shortens a reference's life. Deleting before the
  acknowledgement would remove `--deletion-delay`, on which restores depend. None of these was tried.
- **End:** Tombstones precede the acknowledgement, and leftover ones use the service token. See [the redesign](../design/s3-grants.md). Tests: `TestS3FinishesWithdrawalsWithoutAKeyOrTokenOfTheOwner`.
