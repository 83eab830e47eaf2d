# Bug 8020: a test's power loss could precede every response

- **Found by** a run of the simulation's tests. At 272e05c4, `TestPowerLossDuringBatchedWritesLosesNothingAcknowledged` failed in 7 of 180 runs of its cases with 40 to 50 disk writes.
- **Symptom.** `"0" is not positive`: no write had been acknowledged, so the test had nothing to check. No data was lost.
- **Cause.** The number of disk writes before the first response depends on how the nodes batch them, and can exceed 50.
- **Fix,** in the test. A power loss that is due waits for the first response. The write counts and every assertion are unchanged.
