# Bug 445: overlapping handovers made `health` degraded

**Found by** a model, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** Under uploads and 40 rotations that did not wait for each other, 374 of 605 polls said `degraded`, most with "missing data", although nothing had failed.

**Cause.** The fix of bug 103 requires one source with the complete slot. A slot that moves again before its handover ends is complete only in the union of its holders.

**Fix.** At the start of an epoch the leader records which slots are intact. For those, a partial source suffices until any holder restarts or reports damage.

**Test.** `TestSlotThatMovesAgainDuringItsHandoverIsHealthy` fails before and passes after. `TestSlotThatMovesWhileItIsRebuiltStaysDegraded` guards bug 103. In three real runs, the polls that were not `healthy` fell from 374 of 605 to 3 of 435, from 48 of 810 to 0 of 809, and from 593 of 980 to 5 of 1,108.

**Cost and limits.** One more evaluation of the health for each epoch. The remaining polls lasted under a second, at one to three epochs a second, and named unsynced slots or missing data; their cause was not examined.

**Under a new leader.** The record was in memory at first, so a new leader said `degraded` until the handover ended. It is now an optional field of the checkpoint, with one incarnation for each node and a few shard sets for each partition. The first test restarts the controller too, and fails without that. Two further real runs, of 40 rotations on 11 nodes, had 0 of 265 and 0 of 257 polls that were not `healthy`, so the remaining polls could not be reproduced.
