# Bug 148: `revoke admin` succeeded for a misspelled name

**Found by** a model, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** `revoke admin alcie` exited 0, and alice kept her access.

**Cause.** Nothing recorded the names of admins.

**Fix.** `enroll approve` records the name in the checkpoint, without an epoch. Once a name is recorded, revoking another needs `--force`, and the error lists the recorded ones.

**Test.** `TestRevokingAMisspelledAdminNeedsForce` fails before and passes after.

**Cost and limits.** The checkpoint and the change request have an optional field each. An admin that an earlier release enrolled, or that a restored backup lacks, has no record and needs `--force`. A cluster without any record still accepts every name, since it cannot tell. A leader of 253fbd9 drops the records, and starts an epoch for the approval of an admin.

**Rejected for the cluster without records.** Refusing every name there helps only where admins exist and have no record, after an upgrade or a restore. It would refuse their correct names too, so the released `revoke admin alice` would leave alice her access. Where the records are complete and empty, no admin exists who could keep it.

## Remainder

The cluster without records stays open, from a lead of the model tester `residual`. The expected failure is `TestRevokingAMisspelledAdminFailsInAClusterWithoutRecords`.
