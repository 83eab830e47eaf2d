# Bug 7705: a change of leader restarts the eviction timeout of an unreachable node

- **Found by** a tester, at d74b435e, with the script `control-leader-change-restarts-eviction-timeout`.
- **Symptom.** No gateway reaches a node that still sends heartbeats. The leader dies after 80 of the timeout's 90 s, and the node is evicted after 177 s.
- **Cause.** `reviewMembers` calls `Monitor.Observe` before the gateways' probe reports have reached the new leader. The node looks eligible once, which drops its restored failure time.
- **Fix.** A restored failure does not end in the first `2 * downTimeout` of the review. An eviction needs the node to be failed at that moment too.
- **Test.** `TestLeaderChangeKeepsTheEvictionTimeoutOfAnUnreachableNode`. The script evicts after 100 s.
- **Cost.** A node that recovers and fails again within that time keeps its earlier failure time.
