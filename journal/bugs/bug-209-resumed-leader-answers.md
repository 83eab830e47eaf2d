# Bug 209: a resumed leader answers from its old state

**Found by** the model tester `service`, with `service-resumed-leader-answers`.

**Symptom.** `block` exited 0 and blocked nothing.

**Cause.** A call that changed nothing in the old state never reached etcd.

**Fix.** Every operator call starts with a linearizable read, and ends the term if the stored version is above the term's.

**Test.** `TestDeposedLeaderDoesNotAnswerFromItsOldState`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One to three etcd reads per operator call.
