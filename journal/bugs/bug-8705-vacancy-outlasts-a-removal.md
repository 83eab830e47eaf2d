# Bug 8705: only a new node ended a vacancy

- **Found by** a tester, at 8ba071f7, with `CASE=removed final-operator-vacancy-flaps`.
- **Symptom.** Without a standby node, GimbalRotationLimited kept firing after a dead node was removed, also once the other weights had been raised to the old sum.
- **Cause.** Each plan added the previous vacancy to the current weights.
- **Fix.** Weight that is added to the serving nodes fills a vacancy first, as an activated node does. The runbook names that step.
- **Rejected.** If a removal ended the vacancy, a replacement that is enrolled afterwards would stay a standby node.
- **Test.** `TestRaisedWeightsFillAVacancy`. The script passes.
- **Cost.** After such a raise, a later node is a standby until it is activated or rotated in.
