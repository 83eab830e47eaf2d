# Bug 7500: a returning node undid a block and a revocation

- **Found by** a tester, at 69d4a971: `retest-policy-fast-clock-undoes-revocation`.
- **Symptom.** A controller whose clock was an hour ahead signed a policy that one node stored, and lost its disk. Its successor recovered, blocked a blob and revoked a token. Both worked again once that node returned.
- **Cause.** Versions follow the clock, and even a leader that had recovered replaced its policy with any higher version.
- **Fix.** Such a leader lets a returning policy only remove access: it signs the union of the blocks and the intersection of the tokens and issuers. [7503](bug-7503-recovery-prefers-a-policy-from-a-fast-clock.md) covers a leader that has not recovered.
- **Cost.** An `unblock`, token or issuer that no quorum had stored when the controllers lost their disks no longer comes back with its node. Its command had warned.
- **Test.** `TestReturningPolicyFromAFastClockUndoesNoRestriction`.
