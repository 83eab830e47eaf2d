# Bug 447: an eviction filled a standby above 88%

**Found by** the model tester `rotation`, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** An eviction filled a standby node to 92.1%, while the other disks were 14% full.

**Cause.** Only the replacements of a rotation kept to the steady limit. A node that filled a vacancy had the peak limit.

**Fix.** If a plan takes such a node past the steady limit, it is made again with that limit. The first plan stays if the second would leave slots on the evicted node, defer moves, or give a domain more than `f` shards.

**Test.** `TestEvictionFillsAStandbyAboveTheSteadyLimitOnlyIfItMust` fails before and passes after. `TestSteadyLimitGivesNoNodeMoreThanTheFaultLimit` guards the exception. Two real runs then gave the node 155 slots instead of 162, and ended at 88.2% and 88.9%: the limit rests on the mean size of a slot.

**A second fix.** `activate` still filled a standby to 92%, any full or unreported owner raised the limit, and no other standby was tried. Now the limit covers `activate`, only a replaced node of known size raises it, and a standby that does not fit is excluded so that another joins. `TestActivationKeepsToTheSteadyLimit`, `TestFullOwnerThatStaysDoesNotRaiseTheSteadyLimit`, `TestEvictedNodeOfUnknownSizeDoesNotRaiseTheSteadyLimit` and `TestEvictionPrefersAStandbyThatKeepsToTheSteadyLimit` fail before and pass after.

**Cost.** Up to 16 further plans in those cases.

**A third fix.** An operator's change that has no plan within 88% now needs `--force`. `TestDrainAboveTheSteadyLimitNeedsForce` fails before and passes after.

**The remainder.** If no other node can take the remaining slots of an evicted or lost node within `f` shards, the standby is filled up to 92%. `TestEvictionWithoutOtherRoomKeepsToTheSteadyLimit` was its expected failure. The limit also rests on the mean size of a slot, as nodes report no size by slot.

**Failed attempt.** With 88% as a strict limit, that test's failed node kept all its slots and the cluster stayed `degraded`, and in `TestSteadyLimitGivesNoNodeMoreThanTheFaultLimit` a node got `f + 1` shards. Both reduce redundancy, which is worse than this bug.

**Why no plan fixes the remainder.** In the expected failure, 64 slots must move. The seven other owners have room for 5 within 92%, and the standby for 57 within 88%, which makes 62. So every plan does one of three things:

| Choice | Effect |
|---|---|
| The standby exceeds 88% (the present one) | Every slot is rebuilt, and no disk exceeds 92%. |
| An owner exceeds 92% | It uses the space that compaction and uploads need. |
| At least 2 slots stay on the failed node | Their shards stay failed until an operator adds space. |

A later epoch cannot help either: a failed node releases no space. Exact sizes by slot would remove the error of the mean, but not that of the uploads between the plan and the end of the handover. They need a new index counter and a larger heartbeat, and were not tried.

**Closed as a limit.** The expected failure asked for a plan that does not exist, unless slots stay on the failed node. No code changed. `TestEvictionWithoutOtherRoomExceedsTheSteadyLimitByTheMinimum` replaces it: the failed node keeps
no slot, and the standby gets exactly the 59 that the others cannot hold. [The limits](../../docs/limits.md#capacity) have the 92% and the error of the mean.

**A fourth fix, from the review of that closure.** The arithmetic holds, but that test could not show a minimum: 59 slots are also the standby's 92%. With room for 6 on the other owners, it still got 59 instead of 58,
because the planner returned to the plan with the peak limit. It now searches for the smallest excess by bisection, which costs a few more plans in that case only. The test has both cases, and the second failed before.
