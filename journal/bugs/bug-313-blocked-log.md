# Bug 313: a stopped log reader hangs a process

**Found by** the model tester `field`, with `field-blocked-log-hangs-gateway`, `field-blocked-log-hangs-leader`.

**Symptom.** Requests and commands hung.

**Cause.** Logging blocked without a limit.

**Fix.** `logwriter` waits 250 ms, then queues up to 16 MiB, then drops and counts lines.

**Test.** `TestGatewayServesWhileNothingReadsItsLog`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** A long stall loses lines, also those of writes.
