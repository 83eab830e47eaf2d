# Bug 359: `drain --wait` hung on a node with a failed disk

**Found by** the model tester `rotation`, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** The handover completed, but the node stayed `draining`, and the command had not returned after 70 s.

**Cause.** Such a node cannot release its slots. Only the next epoch drops it as a source, and only a removal started one.

**Fix.** The leader also starts an epoch once no slot needs a drained node that runs but cannot release. A node that no slot names counts as `draining` only while its store works and is in the current epoch.

**Test.** `TestDrainOfANodeWithAFailedDiskEnds` fails before and passes after.

**Cost and limits.** One more epoch. The failed disk keeps its pairs.
