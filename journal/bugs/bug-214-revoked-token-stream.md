# Bug 214: a revoked token keeps downloading

**Found by** the model tester `read`, with `read-revoked-token-keeps-stream`.

**Symptom.** 66 MB followed the revocation.

**Cause.** The token was checked once.

**Fix.** A private response checks it before each stripe.

**Test.** `TestRevocationEndsOnlyPrivateResponses`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One token lookup per private stripe.
