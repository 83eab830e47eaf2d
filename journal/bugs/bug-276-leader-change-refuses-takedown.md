# Bug 276: a new leader refuses takedowns while gateways serve reads

- **Found by** the model tester `fork`, with `fork-leader-change-refuses-takedown`.
- **Symptom.** 4 of 7 nodes restarted on empty directories, and the controller on its intact one. `block` and `token revoke` exited 1, while the gateway served the public blob, and the private one to that token. Both commands work at 253fbd9 and 9e31316, and if those nodes are down instead.
- **Cause.** Since the fixes of bugs 183 and 275, `checkGenesisLocked` fails while under half of the witnesses are intact and over a third are on empty or old disks. `waitForTerm` then refuses the call, although `restrictPolicy` needs only `f + 1` intact shards. Bug 3021 was found with fewer.
- **Fix.** Both commands proceed once `f + 1` witness shards are intact, since they sign no committee. With fewer they fail, as they do if the other witnesses are down.
- **Tests.** `TestNewLeaderRestrictsThePolicyBesideWitnessesOnEmptyDisks`, `TestRestrictionsBesideEmptyDisksRefuseAdminsAndSurviveTheMount` and `TestRestrictionsBesideEmptyDisksSurviveTheLossDeclaration` fail without the fix and pass with it. On real processes both commands succeeded in the symptom's state, and their effects remained after the disks were mounted.
- **Cost.** In that state an enrolled admin is refused, and told to use the directory from `gimbal init`.
- **Rejected.** Admitting every admin. The unmounted disks may hold the only record of its revocation, as in bug 275, and the second test then fails.
