# Retiring the only running gateway's key needed no `--force`

- **Found by:** model tester `operator` and `rotation`.
- **Symptom:** All writes got 503 while `health` was `degraded`.
- **Cause:** Running gateways and active keys were checked separately.
- **Fix:** The guard and the verdict require one gateway with both.
- **Test:** `TestRetiringTheOnlyRunningGatewaysKeyNeedsForce`.
- **Cost and limits:** None known.
