# Bug 283: a revoked admin declared the disks with its revocation lost

- **Found by** the model tester `term`, with `term-revoked-admin-declares-disks-lost`.
- **Symptom.** In the state of bug 275, the revoked admin's `declare-lost` succeeded. The new epoch outranked the revocation, and the admin created a token.
- **Cause.** Only policy changes checked the caller while the committee was unconfirmed.
- **Fix.** A declaration needs the cluster's private keys while the leader waits for unmounted disks, or has a restored or collected committee that under half of the witnesses confirm.
- **Test.** `TestAdminCannotDeclareTheDisksWithItsRevocationLost` fails without the fix and passes with it. The script passes.
- **Cost.** No enrolled admin can declare nodes lost in those states. `gimbal enroll recover` replaces a lost operator's directory.
- **Limit.** By the code, a leader whose own store was rolled back to before the revocation still accepts that admin if the witnesses are down rather than empty. Refusing there would refuse every admin after any restart during an outage.
