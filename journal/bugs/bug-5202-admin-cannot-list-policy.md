# Bug 5202: an admin could not list tokens or blocks before the leader's recovery

- **Found by** a model tester, on real processes with three of seven nodes stopped and a restarted controller.
- **Symptom.** `token list` and `block --list` failed after 20 s, with an error about blocking. The manual lets admins read the state then, and 81d8f49 answered.
- **Cause.** A listing is an empty change of the policy, and got the check of a change.
- **Fix.** Only a block or a revocation gets that check.
- **Test.** `TestAdminListsThePolicyUntilADeclarationEndsTheOutage`.
