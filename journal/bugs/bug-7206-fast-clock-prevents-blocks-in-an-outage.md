# Bug 7206: a clock that had been ahead prevented blocks in an outage

- **Found by** a review of the design, at d74b435e.
- **Symptom.** After a policy was signed with a clock that was a day ahead, a leader that could not recover refused every block and revocation for that day.
- **Cause.** Versions are Unix milliseconds, and a restriction must outrank the policies that absent nodes may hold. Behind the policy, the clock no longer gave such a time, and ordinary versions became
  increments, like those of a restricted policy.
- **Fix.** Such a restriction takes its time in the next generation, which is the version's bits from 2^44 up. The recovery moves the policy there, so versions follow the clock again.
  While the clock is behind, ordinary versions advance by 2^15, so that they outrank the increments of an outage.
- **Rejected.** A new generation for every outage, or for every clock that is behind. After a restore of an older backup, an absent gateway's policy would then outrank all later changes.
- **Not covered.** A policy from a fast clock that all controllers have lost: [7500](bug-7500-returning-policy-undoes-restrictions.md) and [7503](bug-7503-recovery-prefers-a-policy-from-a-fast-clock.md).
- **Test.** `TestBlockDuringAnOutageWorksAfterTheClockWasAhead`.
