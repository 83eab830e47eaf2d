# Bug 447: an eviction filled a standby above 88%

**Found by** the model tester `rotation`, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** An eviction filled a standby node to 92.1%, while the other disks were 14% full.

**Cause.** Only the replacements of a rotation kept to the steady limit. A node that filled a vacancy had the peak limit.

**Fix.** If a plan takes such a node past the steady limit, it is made again with that limit. The first plan stays if the second would leave slots on the evicted node, defer moves, or give a domain more than `f` shards.

**Test.** `TestEvictionFillsAStandbyAboveTheSteadyLimitOnlyIfItMust` fails before and passes after. `TestSteadyLimitGivesNoNodeMoreThanTheFaultLimit` guards the exception. Two real runs then gave the node 155 slots instead of 162, and ended at 88.2% and 88.9%: the limit rests on the mean size of a slot.

**Cost and limits.** A second plan in that case. The exception is deliberate: a rebuild matters more than 4% of a disk. `activate` still fills a node to 92%.
