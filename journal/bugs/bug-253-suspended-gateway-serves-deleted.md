# Bug 253: a gateway serves a deleted blob after its machine was suspended

**Found by** the model tester `byzantine`, with `byzantine-suspended-gateway-serves-deleted`. It emulates the suspend by SIGSTOP and an offset on the monotonic clock.

**Symptom.** After a suspend of 75 s, a gateway served a cached blob until 90 s after its deletion.

**Cause.** A liveness result aged only by the monotonic clock, which stops in a suspend.

**Fix.** `wait.GetAge` takes the greater of the ages by the monotonic and the wall clock. It applies to cached results, the age that a fill reports, a running response's renewal,
the revocation polls of whole copies, a leader's confirmation and a node's freshness.

**Test.** `TestFreshnessExpiresDuringASuspend`, `TestLeaderContactExpiresDuringASuspend` and `TestResultExpiresByEitherClock` fail without the fix.
The script covers only cached results; the other uses were found in the code.

**Cost.** A forward step of a wall clock causes one revalidation per cached blob, or makes a node unfresh until its next index sync.

**Not covered.** A pause that neither clock counts, as when a virtual machine resumes with its old wall clock. The process cannot notice it until that clock is corrected.
