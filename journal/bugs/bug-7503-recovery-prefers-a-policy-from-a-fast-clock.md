# Bug 7503 (open): a recovery prefers a policy from a fast clock

- **Found by** the author of the fix of [7206](bug-7206-fast-clock-prevents-blocks-in-an-outage.md), and confirmed by a tester with the test below.
- **Symptom.** As in [7500](bug-7500-returning-policy-undoes-restrictions.md), but the node returns before a leader has recovered. The blocks and revocations since its policy are undone.
- **Cause.** Such a leader cannot tell whether its own store was rolled back, so it takes the highest version, and it asks no node for a lower one.
- **Tried.** The merge of 7500 covers only a leader that has recovered. Before that, it would drop every confirmed token that a rolled-back store lacks.
- **Left to try.** Sign each policy with the revision of its leader's recovery, and collect by that too. Processes of d74b435e order by version alone, so it needs a new format.
- **Test.** `TestPolicyFromAFastClockUndoesNoRestrictionDuringARecovery`, an expected failure.
