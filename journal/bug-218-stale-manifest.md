# Bug 218: A stale `cluster.json` leaked the token

- **Found by:** The model tester `client`, with `client-token-to-foreign-server`.
- **Symptom:** Another program on the port received the token, and `delete` exited 0.
- **Cause:** Commands trusted the manifest of a killed cluster, and `Delete` accepted any 2xx.
- **Fix:** The directory's lock must be held, and `Delete` requires 204.
- **Test:** `TestTokenOfAKilledClusterIsNotSent`, `TestDeleteRequiresStatus204`.
- **Cost and limits:** A program that takes one dead gateway's port while `gimbal up` runs is not detected.
