# Bug 283: a revoked admin declared the disks with its revocation lost

- **Found by** the model tester `term`, with `term-revoked-admin-declares-disks-lost`.
- **Symptom.** In the state of bug 275, the revoked admin's `declare-lost` succeeded. The new epoch outranked the revocation, and the admin created a token.
- **Cause.** Only policy changes checked the caller while the committee was unconfirmed.
- **Fix.** A declaration needs the cluster's private keys while the leader waits for unmounted disks, or has a restored or collected committee that under half of the witnesses confirm.
- **Test.** `TestAdminCannotDeclareTheDisksWithItsRevocationLost` fails without the fix and passes with it. The script passes.
- **Cost.** No enrolled admin can declare nodes lost in those states. `gimbal enroll recover` replaces a lost operator's directory.
- **Second fix.** With 4 of 7 witnesses down rather than empty, the revoked admin's `block` succeeded after the loss of the controller's store. After its rollback, so did `declare-lost`,
  and then `token create` with every node up (real processes, one run each). A leader cannot tell its rolled-back store from a current one. So any leader that has not recovered now refuses an admin's
  policy changes and declarations until half of the witnesses are intact, which intersects every majority of running nodes that can start an epoch.
  `TestOutdatedLeaderRefusesAnAdminThatOnlyStoppedWitnessesRevoke` covers both stores.
- **Its cost.** After a change of leader with over half of the witnesses down, a valid admin is refused too. The directory from `gimbal init` is not.
- **Third fix.** The model tester `authority` showed, with `authority-revoked-admin-restores-backup`, that such an admin could still restore a backup, which made the epoch jump. `restore` now has the same check and cost.
  The test is `TestAdminCannotRestoreBeforeHalfOfTheWitnessesAnswer`.
- **Limit.** While no running process knows of the revocation, that admin can still read the state, which holds no secret. A declaration from the directory of `gimbal init` gives up the revocation with those disks.
- **Still open.** Nodes that were declared lost count towards a majority. If half of an old committee's witnesses return after that, beside a rolled-back controller and no process with a later epoch, they confirm it.
  The admin then revoked a token (`authority`, with `authority-revoked-admin-trusts-lost-witnesses`). Every running process holds exactly what it held before the declaration, so only refusing all admins always would help.
  The expected failure is `TestRolledBackLeaderRefusesARevokedAdminBesideWitnessesThatWereDeclaredLost`.
- **End.** A leader now takes no change from an admin before it has recovered, and that test passes. What remains is a rollback of the whole cluster; see [the design](../design/admins.md).
