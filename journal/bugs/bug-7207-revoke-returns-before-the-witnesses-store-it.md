# Bug 7207: below a quorum, `revoke` returned before any node had the revocation

- **Found by** a [review](../reviews/untested-leads.md), as a lead. The test confirmed it in 5 of 5 runs.
- **Symptom.** With two of five nodes down, `gimbal revoke` returned while the running nodes were still in the previous epoch. Had the leader failed then, they would have admitted the revoked process until a later leader recovered.
- **Cause.** `isEpochFinalLocked` waited for nothing if fewer than `2f + 1` witness shards were up.
- **Fix.** It then waits for the witnesses that are up and have a working disk.
- **Cost.** One heartbeat, for revocations and enrollments in such an outage.
- **Test.** `TestRevocationBelowAQuorumReturnsOnceTheRunningWitnessesHaveIt`.
