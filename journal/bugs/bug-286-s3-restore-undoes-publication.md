# Bug 286: A restore applies a killed withdrawal after a later publication

- **Found by:** The model tester `barrier`, with `barrier-s3-restore-undoes-publication`. The fix of bug 264 caused it.
- **Symptom:** gimbal-s3 was killed just before a withdrawal's commit, and the owner set `public-read` again. After a backup and a restore, the object was private.
- **Cause:** That publication changes nothing, so the withdrawal's private reference remains until `--commit-timeout`. The restore check takes it for a lost withdrawal.
- **Test:** `TestS3RestoreKeepsAPublicationThatFollowedAKilledWithdrawal`, expected to fail.
- **Not built:** Giving such a publication a new reference would make it conflict with a running withdrawal, so that one of them gets 409 without any fault. Ignoring the
  references that precede it would miss a concurrent withdrawal that commits. Bug 264 leaves withdrawn objects public, which is worse, so its fix stays.
- **End:** A restore reads the grant that the row names, and infers nothing from other references. `TestS3RestoreDuringChangesOfVisibility` holds the promise ([design](../design/s3-restore.md)).
