# Bug 462: a failed `token revoke` could not be repeated

- **Found by** the model tester `rollout`, as a lead.
- **Symptom.** An unrecovered leader accepted a revocation that too few nodes stored, so the command failed. Repeating it answered "no token is named", and the operator could not confirm that it was durable.
- **Cause.** The command looks the name up in the token list, from which the leader had removed it.
- **Fix.** Until recovery, the listing names those revocations in `pending_revocations`. The command sends them again, and the leader checks their storage again.
- **Test.** `TestTokenRevocationCanBeRepeatedBeforeRecovery` fails without the fix and passes with it. Its first revocation succeeds, which leaves the same token list.
- **Cost.** An optional field in the reply. After recovery, when the revocation is in the ordinary policy, the answer is "no token is named" again.
