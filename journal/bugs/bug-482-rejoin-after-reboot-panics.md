# Bug 482: a controller panicked when it rejoined just after a reboot

- **Found by** the model tester `quorum`, with `quorum-rejoin-after-reboot-panics`.
- **Symptom.** In about one reboot of 15, the controller exited with `tocommit(46) is out of range`.
- **Cause.** A member that has discarded its log has term 1. It therefore accepts a delayed heartbeat of the former leader, whose commit index exceeds the empty log.
- **Fix.** A rejoining member first runs without its Raft port, learns the current term on the streams that it opens itself, and then restarts with the port.
- **Test.** `TestRejoinedMemberIgnoresADelayedHeartbeatOfTheFormerLeader` has the same panic without the fix and passes with it. The script passes 45 rounds with each of its two faults.
- **Cost.** A second start of etcd per rejoin, and up to 3 s if those streams do not connect.
- **Rejected.** A fixed delay depends on etcd's dial timeout, and slows every restart.
