# Bug 148: `revoke admin` succeeded for a misspelled name

**Found by** a model, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** `revoke admin alcie` exited 0, and alice kept her access.

**Cause.** Nothing recorded the names of admins.

**Fix.** `enroll approve` records the name in the checkpoint, without an epoch. Once a name is recorded, revoking another needs `--force`, and the error lists the recorded ones.

**Test.** `TestRevokingAMisspelledAdminNeedsForce` fails before and passes after.

**Cost and limits.** The checkpoint and the change request have an optional field each. An admin that an earlier release enrolled, or that a restored backup lacks, has no record and needs `--force`. A cluster without any record still accepts every name, since it cannot tell. A leader of 253fbd9 drops the records, and starts an epoch for the approval of an admin.

**Rejected for the cluster without records.** Refusing every name there helps only where admins exist and have no record, after an upgrade or a restore. It would refuse their correct names too, so the released `revoke admin alice` would leave alice her access. Where the records are complete and empty, no admin exists who could keep it.

**A second fix.** A leader also records each admin that calls it, as bug 269 describes. `TestRevokingAMisspelledAdminFailsInAClusterWithoutRecords` fails before and passes after. The correct name of such an admin no longer needs `--force`, but after its call that of an admin who has made none does.

## Remainder

Open, from a lead of the model tester `residual`: no admin has called or been approved since the upgrade, a restore or the term of a 253fbd9 leader. The model tester `operator` showed the last with `operator-rollback-forgets-admin-keys`.
The controllers then hold nothing that distinguishes a correct name from a misspelled one. The expected failure is `TestRevokingAMisspelledAdminFailsBeforeAnyAdminsCall`.

## End

Fixed by the [list of admins](../design/admins.md): a name that it lacks has no access, so revoking one always fails without `--force`. The test is `TestUnlistedAdminHasNoAccessUntilItsKeyIsApproved`.
