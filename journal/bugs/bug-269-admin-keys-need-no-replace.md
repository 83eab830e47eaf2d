# Bug 269: an admin's new keys needed no `--replace`

- **Found by** the model tester `restore`, with `restore-admin-keys-need-no-replace`.
- **Symptom.** The approval succeeded, and the old keys kept their access.
- **Cause.** The controllers recorded only the names of admins.
- **Fix.** They record the hash of each approved TLS key with its epoch, and refuse another until a later epoch has revoked the name.
- **Test.** `TestNewKeysOfAnAdminNeedReplaceUnlessItIsRevoked` fails without the fix and passes with it. The script passes.
- **Cost.** One more optional field in the checkpoint, which a leader of 253fbd9 drops.
- **Limit.** An admin that enrolled under an earlier release, or after a restored backup, has no record until its next approval or call.

## Second fix

A leader takes the name and key of an unrecorded admin from the certificate of any call, and stores them in the existing fields. That costs one commit per admin.
`TestNewKeysOfAnUnrecordedAdminLeaveNoOldCertificateValid` fails before and passes after. `TestAdminsCallIsRecordedUntilItsRevocation` checks that the record outlasts the controller's disk, and that a revoked key never replaces a valid one.

## Remainder

Open, from a lead of the model tester `residual`: an admin that has made no call since the upgrade, a restore or the term of a 253fbd9 leader, which the model tester `operator` showed with `operator-rollback-forgets-admin-keys`.
It cannot be distinguished from a new one. Revoking every name at its first approval would need an epoch,
which an admin's enrollment must not, and would void the certificate of unchanged keys. The expected failure is `TestNewKeysOfAnAdminWithoutCallsLeaveNoOldCertificateValid`.

Not tried: a second record in the directory from `gimbal init`. It would outlast a restore and a 253fbd9 leader, but would not cover the admins that 253fbd9 enrolled.

## End

Fixed by the [list of admins](../design/admins.md), which admits one key per name. The test is `TestNewKeysOfAnUnlistedAdminLeaveNoOldCertificateValid`.
