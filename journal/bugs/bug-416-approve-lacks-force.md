# Bug 416: `approve` names a `--force` that it lacks

**Found by** the model tester `service`, with `service-replace-only-gateway-refused`.

**Symptom.** The only gateway could not get new keys.

**Cause.** The flag was missing.

**Fix.** `enroll approve --force` exists.

**Test.** `TestReplaceRevokesAnAdminAndTheOnlyReadOnlyGateway`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None.
