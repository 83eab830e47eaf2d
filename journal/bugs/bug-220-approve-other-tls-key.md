# Bug 220: `approve` certifies another TLS key

**Found by** the model tester `service`, with `service-approve-accepts-other-tls-key`.

**Symptom.** An edited request with a member's public signing key got that member's certificate.

**Cause.** Only signing keys were compared, and nothing proved possession of one.

**Fix.** The signing key signs the role, name, address and TLS key. A member's request without a valid signature needs `--replace`.

**Test.** `TestApproveRefusesAMembersSigningKeyWithAnotherTLSKey`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** A member that enrolls again needs the new program for its request, or `--replace`.
