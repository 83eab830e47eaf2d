# Bug 311: a leader that no process reaches keeps leading

**Found by** the model tester `rotation`, with `rotation-cut-off-leader-keeps-leading`.

**Symptom.** Health was `reads_unavailable` and no epoch started, while reads worked.

**Cause.** Leadership depended only on Raft.

**Fix.** Each controller counts the processes that sent it a heartbeat in the last 12 s. Every 15 s, the leader yields to a follower with a higher count.

**Test.** `TestLeaderYieldsToAFollowerWithMoreCallers`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One survey per 15 s. A leader that half of the processes still reach stays.

**Rejected without a trial.** Yielding at a third: a fast rolling restart, in which each process asks a follower first, would depose a healthy leader.
