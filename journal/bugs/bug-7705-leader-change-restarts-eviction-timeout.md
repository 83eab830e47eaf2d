# Bug 7705 (open): a change of leader restarts the eviction timeout of an unreachable node

- **Found by** a tester, at d74b435e, with the script `control-leader-change-restarts-eviction-timeout`.
- **Symptom.** No gateway reaches a node that still sends heartbeats. The leader dies after 80 of the timeout's 90 s, and the node is evicted after 177 s.
- **Cause.** `reviewMembers` calls `Monitor.Observe` before the gateways' probe reports have reached the new leader. The node looks eligible once, which drops its restored failure time.
- **Possible fix.** Keep the restored failure times for `downTimeout` after the term's start.
- **Test.** `TestLeaderChangeKeepsTheEvictionTimeoutOfAnUnreachableNode`, an expected failure. It passed with a trial fix.
