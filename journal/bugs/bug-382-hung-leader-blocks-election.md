# Bug 382: a former leader with a hung disk prevented an election

- **Found by** the model tester `runbook`, with `runbook-hung-leader-blocks-election`.
- **Symptom.** fsync hung on the leader of three controllers, and `status` showed two leaders. After one restart of another controller, the two healthy ones had no leader, and only the hung one was ready.
- **Cause.** etcd updates its leader in the loop that calls fsync, so the member answered every survey as the leader. The others waited for it to transfer its leadership.
- **Fix.** Each member tries a linearizable read every second. After 10 s without one, it reports no leader to surveys and `/readyz`.
- **Test.** `TestMemberWithBlockedWritesReportsNoLeader` and the script fail without the fix and pass with it.
- **Cost.** One round of Raft heartbeats per controller and second.
