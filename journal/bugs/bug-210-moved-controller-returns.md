# Bug 210: a moved controller takes over restarted processes

**Found by** the model tester `service`, with `service-moved-controller-returns`.

**Symptom.** Blocks and revocations had no effect after the old controller started again.

**Cause.** Nothing signed named the current controllers.

**Fix.** `enroll controllers` raises a version in `genesis`. The new leader writes it and its Raft addresses into the policy. A controller that collects a higher version with other addresses answers every call with 421.

**Test.** `TestReplacedControllerRefusesCallsOnceAGatewayReachesIt`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One optional field each in `genesis` and the policy. It protects only moves made with this version, from an old controller that runs it.

**Rejected without a trial.** The checkpoint as carrier: gateways hold none, so a restarted gateway would stay with the old controller.
