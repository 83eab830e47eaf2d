# Bug 472: a failed `enroll approve --replace` revoked the running process later

- **Found by** the model tester `runbook`, with `runbook-failed-approval-revokes-gateway`.
- **Symptom.** While a partition other than 0 prevented epochs, the command failed without a grant, and its queued revocation took effect when the nodes returned.
- **Cause.** The check before queueing counted only the witnesses.
- **Fix.** It also counts the previous witnesses, and the owners of each partition that must store the reservation.
- **Test.** `TestReplacementIsNotQueuedWhileAnotherPartitionPreventsAnEpoch` fails without the fix and passes with it. The script passes with it.
- **Cost.** None.
