# Bug 338: a controller restart in an outage disabled `at-risk`, `block` and `token revoke`

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** With 3 of 7 nodes down, all three failed after a controller restart.

**Cause.** They required a leader that has recovered, which takes `2f + 1` witnesses.

**Fix.** `at-risk` starts from the stored committee and takes newer ones from the nodes. A stalled leader that has heard `f + 1` intact witnesses accepts blocks and token revocations (internal/control/restriction.go). Signing them with an ordinary version, which is the time, would override a newer policy on the absent nodes and revive its revoked tokens. So the version is only incremented, a newer policy wins, and the leader applies the stored restrictions to it again.

**Test.** `TestAtRiskWorksAfterAControllerRestartInAnOutage`, `TestRestartedLeaderBlocksAndRevokesTokensDuringAnOutage` and `TestBlockDuringAnOutageKeepsANewerPolicyOfAbsentNodes` fail without the fix and pass with it.

**Cost.** An optional field in the checkpoint.

**Limit.** `unblock`, `token create` and `backup` still wait for recovery. If the controller is also rolled back, a policy that only absent nodes hold is lost if its version exceeds the known one by no more than the number of restrictions, which takes changes within milliseconds of each other.
