# Bug 8208: a leader that cannot commit keeps the Raft leadership

- **Found by** a tester, at 0699451f, with the script `hunt-core-leader-that-cannot-commit-keeps-leading`.
- **Symptom.** The leader's links to the other controllers lose packets above 1,500 bytes. After the next change, `block` and `status` fail for as long as the fault lasts.
- **Cause.** Heartbeats and linearizable reads pass, so no follower starts an election and the leader does not count as stalled. A transfer needs a follower that has caught up.
- **Fix.** After two consecutive writes have timed out, the leader stops its etcd member if the other running members are a majority. It then rejoins as after a restart.
- **Test.** `TestLeaderWhoseLargeMessagesAreLostIsReplaced`.
- **Cost.** A leader also leaves if the disks of all followers take over 7 s twice in a row.
