# Bug 435: the last running gateway was revoked just after a controller started

**Found by** the model tester `upgrade`, with `upgrade-revoke-last-gateway-after-restart`.

**Symptom.** Within a second of a controller's start, `revoke gateway` of the only running gateway succeeded without `--force`.

**Cause.** A gateway that had not yet found the leader counted as down, so the guard saw none to protect.

**Fix.** Revoking a gateway or a node, and retiring a writer key, wait until every process has reconnected or the leader has led for 12 s. They also wait after a pause of the leader. A refusal waits at most 2 s.

**Test.** `TestLastGatewayIsProtectedBeforeItFindsANewLeader` fails before and passes after.

**Cost.** With a process down, these commands take up to 12 s after a change of leader, unless forced.

**Failed attempt.** The first version shared this wait with `status`, but read the gateways' state anew instead of from the status being judged. `history-health-after-leader-change` then failed 3 of 15 trials. `TestOutageStaysUnconfirmedIfTheGatewayReconnectsWhileTheStatusIsBuilt` covers that.
