# Bug 415: `audit.log` lacks an applied call

**Found by** the model tester `operator`, with `operator-audit-log-misses-applied-call`.

**Symptom.** A block survived a crash without a record.

**Cause.** The record was written after the call, and not at all if the term ended meanwhile.

**Fix.** A call that can change the state gets a record before it runs. A call that began at the leader gets its result logged, also 421.

**Test.** `TestAuditLogHasACallOnceItTakesEffect`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One more synchronous line per such call.
