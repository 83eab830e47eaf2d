# Bug 245: a block or token revocation of an unrecovered leader was lost with its disk

**Found by** the model tester `election`, with `election-unrecovered-revocation-is-lost`. It came with the fix of bug 338.

**Symptom.** With 3 of 7 nodes down and the controller restarted, `block` and `token revoke` succeeded. After the controller lost its data directory, the blob was served and the token accepted again.

**Cause.** A leader that had not recovered sent the restricted policy to gateways only.

**Fix.** It also sends it to the intact witnesses that already hold a policy. It has collected theirs, so none loses a change, and no further node can confirm a token list. The commands fail unless `f + 1` shards store the policy, which every recovery quorum intersects.

**Test.** `TestRestrictionsOfAnUnrecoveredLeaderSurviveTheLossOfItsDisk` and `TestRestrictionFailsUntilEnoughWitnessesStoreIt` fail without the fix and pass with it. So does the script.

**Cost.** The commands fail if too few of the nodes that are up can write.

**Open remainder.** If the controller had already lost a policy that only the absent nodes hold, and loses its disk again before they return, that policy has the higher version and replaces the restricted one. `TestRestrictionsOfARolledBackLeaderSurviveTheLossOfItsDisk` is its expected failure. A fix would store the restrictions in the witnesses' checkpoints and merge them, without reviving one that a later `unblock` undid. It was not attempted.
