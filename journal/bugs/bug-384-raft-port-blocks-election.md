# Bug 384: a controller with a blocked Raft port prevented an election

- **Found by** the model tester `runbook`, with `runbook-raft-port-blocks-election`.
- **Symptom.** Of five controllers, one was down and one had its Raft port filtered. After one restart, the other three had no leader.
- **Cause.** The running members counted the filtered one as a voter, because it answered surveys, and stayed in their generation. The restarted one had only a seed, and waited for them.
- **Fix.** Members without a leader leave their generation after 10 s if a majority is reachable and any of those has no log.
- **Test.** `TestMajorityElectsALeaderBesideAStoppedMemberAndOneWithoutRaftTraffic` fails without the fix and passes with it. The script passes with it.
- **Cost.** None beyond those 10 s.
