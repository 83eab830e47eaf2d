# Bug 218: A stale `cluster.json` leaked the token

- **Found by:** The model tester `client`, with `client-token-to-foreign-server`.
- **Symptom:** Another program on the port received the token, and `delete` exited 0.
- **Cause:** Commands trusted the manifest of a killed cluster, and `Delete` accepted any 2xx.
- **Fix:** The directory's lock must be held, and before each request also the lock of the gateway's directory, since one
  gateway can die while `gimbal up` runs. Its PID would not do: a gateway may be restarted by hand. `Delete` requires 204.
- **Test:** `TestTokenOfAKilledClusterIsNotSent`, `TestTokenIsNotSentToThePortOfAnExitedGateway`, `TestDeleteRequiresStatus204`.
- **Cost and limits:** One `flock` per request to a local cluster. A gateway holds its lock for a moment before it listens, and while it
  drains afterwards; a program that has the port just then is not detected.
