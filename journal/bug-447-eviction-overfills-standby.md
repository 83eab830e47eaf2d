# Bug 447: an eviction filled a standby above 88%

**Found by** the model tester `rotation`, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** An eviction filled a standby node to 92.1%, while the other disks were 14% full.

**Cause.** Only the replacements of a rotation kept to the steady limit. A node that filled a vacancy had the peak limit.

**Fix.** If a plan takes such a node past the steady limit, it is made again with that limit. The first plan stays if the second would leave slots on the evicted node, defer moves, or give a domain more than `f` shards.

**Test.** `TestEvictionFillsAStandbyAboveTheSteadyLimitOnlyIfItMust` fails before and passes after. `TestSteadyLimitGivesNoNodeMoreThanTheFaultLimit` guards the exception. Two real runs then gave the node 155 slots instead of 162, and ended at 88.2% and 88.9%: the limit rests on the mean size of a slot.

**A second fix.** `activate` still filled a standby to 92%, any full or unreported owner raised the limit, and no other standby was tried. Now the limit covers `activate`, only a replaced node of known size raises it, and a standby that does not fit is excluded so that another joins. `TestActivationKeepsToTheSteadyLimit`, `TestFullOwnerThatStaysDoesNotRaiseTheSteadyLimit`, `TestEvictedNodeOfUnknownSizeDoesNotRaiseTheSteadyLimit` and `TestEvictionPrefersAStandbyThatKeepsToTheSteadyLimit` fail before and pass after.

**Cost.** Up to 16 further plans in those cases.

**A third fix.** An operator's change that has no plan within 88% now needs `--force`. `TestDrainAboveTheSteadyLimitNeedsForce` fails before and passes after.

**Open remainder.** If no other node can take the remaining slots of an evicted or lost node within `f` shards, the standby is filled up to 92%. `TestEvictionWithoutOtherRoomKeepsToTheSteadyLimit` is its expected failure. The limit also rests on the mean size of a slot, as nodes report no size by slot.

**Failed attempt.** With 88% as a strict limit, that test's failed node kept all its slots and the cluster stayed `degraded`, and in `TestSteadyLimitGivesNoNodeMoreThanTheFaultLimit` a node got `f + 1` shards. Both reduce redundancy, which is worse than this bug.
