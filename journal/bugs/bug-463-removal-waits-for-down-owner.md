# Bug 463: `nodes remove --wait` failed while a successor was down or behind

- **Found by** the model tester `removal`, with `removal-standby-blocked-by-down-owner`. A fix of bug 158 caused it.
- **Symptom.** The command exited 1 with "is still needed" for a `standby` node.
- **Cause.** The leader cannot tell a source that released its pairs from one that restarted on an empty mount, so it required a current, complete report of the owner. The command tried one epoch.
- **Fix.** Any report with every pair, apart from missed writes, confirms the slot, and the controllers store that. If the node is still needed, as when a leader failed before it stored the confirmation, the command waits. It fails only if a lost blob blocks the removal, or the removal is cancelled.
- **Tests.** `TestReleasedSourceIsRemovedWhileItsSuccessorIsDown` and `TestNewLeaderRemovesAReleasedSourceWhileItsSuccessorIsDown` fail without the fix and pass with it. `TestRemovalWaitsOnlyIfItCanEndWithoutTheOperator` covers the command's decision.
- **Cost.** See bug 158.
