# Bug 7503: a recovery preferred a policy from a fast clock

- **Found by** the author of the fix of [7206](bug-7206-fast-clock-prevents-blocks-in-an-outage.md), and confirmed by a tester with the first test below.
- **Symptom.** As in [7500](bug-7500-returning-policy-undoes-restrictions.md), but the node returned before a leader had recovered. The blocks and revocations since its policy were undone.
- **Cause.** Such a leader cannot tell whether its own store was rolled back, so it took the highest version, and asked no node for a lower one.
- **Fix.** Each policy names the checkpoint revision at which its signer recovered. A recovering leader collects and keeps the policy with the highest one, and only then compares versions. It merges a higher
  version after its recovery, as in 7500. Nodes and gateways still order by version alone, so no format changes.
- **Rejected.** That merge before the recovery would drop every confirmed token that a rolled-back store lacks, and its version could hide a policy that has yet to be collected.
- **Limit.** Versions still decide if d74b435e signed either policy, or if no quorum stored any checkpoint of the leader with the fast clock, whose successor can then recover at the same revision.
- **Cost.** A few bytes in each policy and poll.
- **Tests.** `TestPolicyFromAFastClockUndoesNoRestrictionDuringARecovery`, `…DuringARecoveryFromTheNodes`, `TestPolicyFromAFastClockDelaysNoRecovery`.
