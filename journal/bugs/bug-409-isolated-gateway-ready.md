# Bug 409: an isolated gateway stays ready

**Found by** the model tester `gateway`, with `gateway-isolated-stays-ready`.

**Symptom.** `/readyz` was 200 while every read failed.

**Cause.** Isolation passed for an outage.

**Fix.** A gateway that has reached no process since its start is not ready.

**Test.** `TestGatewayThatHasReachedNoProcessIsNotReady`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None. One that is cut off from everything later cannot tell that from an outage, and stays ready.
