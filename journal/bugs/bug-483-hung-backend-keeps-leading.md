# Bug 483: a leader whose etcd database hung kept its leadership

- **Found by** the model tester `quorum`, with `quorum-hung-backend-keeps-leading`.
- **Symptom.** fsync of the leader's database hung, and `block` still failed after 50 s beside two healthy controllers.
- **Cause.** The Raft loop kept sending heartbeats. The fix of bug 382 detected the stall, but only reported it.
- **Fix.** A stalled leader transfers its leadership.
- **Test.** `TestLeaderWithABlockedDatabaseTransfersItsLeadership` fails without the fix and passes with it. In the script, `block` then succeeded after 14 s.
- **Cost.** None.
