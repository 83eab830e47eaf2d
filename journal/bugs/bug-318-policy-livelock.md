# A large policy livelocked the heartbeats

- **Found by:** model tester `scale`.
- **Symptom:** No rotation ended in 150 s, while the leader sent 300 MB.
- **Cause:** All transfers ran at once, and timed out together.
- **Fix:** The leader limits the policy bytes in flight, and prefers gateways, then witnesses.
- **Test:** `TestLargePolicyIsSentToFewNodesAtOnce`.
- **Cost and limits:** Other nodes get a large policy later.
