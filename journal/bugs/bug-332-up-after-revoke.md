# Bug 332: `gimbal up` hangs after `revoke gateway`

**Found by** the model tester `operator`, with `operator-up-hangs-after-revoke`.

**Symptom.** The cluster never became ready.

**Cause.** Readiness waited for a revoked process.

**Fix.** `up` stops and omits the processes that the committee revokes, and fails clearly if no gateway remains.

**Test.** `TestUpResumesWithoutARevokedGateway`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One more call at the start.
