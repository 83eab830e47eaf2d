# Bug 8640 (fixed): renewals of leases waited behind a rebuild

- **Found by** two testers, who read the code ([pacing](../reviews/pacing.md), [faults](../reviews/core-under-faults.md)). It was reproduced in the simulation, and not on real processes.
- **Symptom.** A node lacks one whole copy while it rebuilds pairs. It then requests no lease until the rebuild ends, so the blobs whose leases have ended are read from slivers. No answer is wrong.
- **Cause.** A build waits while pairs are pending, and both the scan and the queue wait for their builds.
- **Fix.** Once pairs have been pending for 30 s, a check skips its build. Its partition is scanned again when none are pending.
- **Test.** `TestLeaseIsRenewedWhileABuildWaitsForPendingPairs`.
- **Cost.** One more scan of such a partition after a long rebuild or handover. Renewals still wait for the builds that run.
