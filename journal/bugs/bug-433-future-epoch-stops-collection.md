# Bug 433: an epoch from the future stopped collection

**Found by** the model tester `quorum` at 253fbd9.

**Symptom.** After an epoch that started with the controller's clock 30 days ahead, a paused schedule started no epoch.

**Cause.** `IsRenewalDue` was false while the start time was in the future, and a successor inherited the deadline.

**Fix.** A start time over a minute ahead of the leader's clock makes a renewal due, and the inherited deadline moves back by the same amount.

**Test.** `TestStartTimeAdvancesAfterAnEpochFromTheFuture` fails without the fix and passes with it.

**Cost.** One more epoch after a clock jumps back.
