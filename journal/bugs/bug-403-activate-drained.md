# `activate` of a drained node had no effect

- **Found by:** model tester `rotation`.
- **Symptom:** It exited 0, and the node had no slot.
- **Cause:** The eligibility check skipped drained, quarantined and lost nodes.
- **Fix:** It covers them.
- **Test:** `TestActivationOfADrainedNodeWaitsUntilItIsEligible`.
- **Cost and limits:** Activating such a node while it is down needs `--force`.
