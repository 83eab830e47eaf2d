# Bug 465: a leader that was cut off from a minority of over a third never yielded

- **Found by** the model tester `runbook`, with `runbook-partly-cut-leader-keeps-leading`. The fix of bug 311 was incomplete.
- **Symptom.** With the leader cut off from 3 of 7 nodes, `health` stayed `writes_unavailable` while every write succeeded.
- **Cause.** A leader yielded only to a follower with more callers, and only the processes that cannot reach the leader call a follower.
- **Fix.** Followers list their callers. The leader also yields if, in two comparisons 15 s apart, those add a partition's quorum or a first gateway to its own. It chooses the follower at random, and backs off exponentially while the need persists.
- **Tests.** `TestLeaderYieldsToAFollowerWithFewerCallersThatItNeeds` fails without the rule and passes with it. `TestLeaderNeedsOnlyCallersThatRestoreAQuorum` and `TestYieldsBackOffUntilNoCallerIsNeeded` guard its limits. The script passes.
- **Cost.** If no controller reaches a quorum but all together do, the leadership keeps moving, at intervals that grow to 8 minutes.
