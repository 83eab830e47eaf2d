# Bug 404: recovery revokes a replacement certificate

**Found by** the model tester `operator`, with `operator-recovery-revokes-replacement`.

**Symptom.** The new gateway's certificate was refused after the controller lost its disk.

**Cause.** The command returned before the witnesses had the epoch, so the next leader signed the revocation again under a higher number.

**Fix.** An enrollment or revocation returns once its committee is witnessed, unless too few witnesses are up.

**Test.** `TestRecoveryDoesNotRevokeAReplacementCertificate`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One more round trip to the witnesses.
