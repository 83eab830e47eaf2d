# Bug 245: a block or token revocation of an unrecovered leader was lost with its disk

**Found by** the model tester `election`, with `election-unrecovered-revocation-is-lost`. It came with the fix of bug 338.

**Symptom.** With 3 of 7 nodes down and the controller restarted, `block` and `token revoke` succeeded. After the controller lost its data directory, the blob was served and the token accepted again.

**Cause.** A leader that had not recovered sent the restricted policy to gateways only.

**Fix.** It also sends it to the intact witnesses that already hold a policy. It has collected theirs, so none loses a change, and no further node can confirm a token list. The commands fail unless `f + 1` shards store the policy, which every recovery quorum intersects.

**Test.** `TestRestrictionsOfAnUnrecoveredLeaderSurviveTheLossOfItsDisk` and `TestRestrictionFailsUntilEnoughWitnessesStoreIt` fail without the fix and pass with it. So does the script.

**Cost.** The commands fail if too few of the nodes that are up can write.

**The remainder.** If the controller had already lost a policy that only the absent nodes held, and lost its disk again, that policy had the higher version and replaced the restricted one. Two leaders with disjoint witnesses could also sign different policies of one version, of which one was lost.

**Its fix.** Each restriction has its own time, and the witnesses store them in the checkpoint. Every leader merges those of all checkpoints, and applies each to a policy of a lower version. A recovered leader's policy gets at least the latest time as its version, also with a slow clock, so a later `unblock` or `token create` stays. The commands wait for `f + 1` shards to store both documents.

**Its tests.** `TestRestrictionsOfARolledBackLeaderSurviveTheLossOfItsDisk`, `TestRestrictionsOnDisjointWitnessesAreMerged` and `TestUndoneRestrictionsAreNotAppliedAgain` fail without it and pass with it.

**Its cost and limits.** The checkpoint has two optional fields, which a leader of 253fbd9 ignores. Like policy versions, the order of a restriction and an unknown policy rests on the controllers' clocks.

**Rejected without a trial.** Keeping the list in the policy: a leader collects only policies of a higher version than its own.
