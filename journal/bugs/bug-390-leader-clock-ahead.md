# Bug 390: a leader whose clock was past the certificates kept leading

- **Found by** the model tester `byzantine`, with `byzantine-leader-clock-ahead`.
- **Symptom.** With the leader's clock 400 days ahead, `gimbal block` still failed after 105 s, and all three controllers were ready.
- **Cause.** Only a handshake checks certificates. Raft and the heartbeats continued on established connections, while the leader refused every new one.
- **Fix.** Every 15 s the leader dials the other controllers. If a majority's certificates are expired by its clock, it stops its etcd member and closes its connections to them. It rejoins once a handshake succeeds.
- **Test.** `TestLeaderLeavesTheQuorumWhileOtherCertificatesAreExpired` and the script fail without the fix and pass with it.
- **Cost.** One handshake per follower in 15 s.
