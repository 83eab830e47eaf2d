# Bug 408: `/readyz` fails in a cluster outage

**Found by** the model tester `rotation`, with `rotation-readyz-in-cluster-outage`.

**Symptom.** All gateways became unready.

**Cause.** An unrecovered leader's reply confirmed old advice.

**Fix.** Such a reply has `IsRecovering`, and does not count as contact.

**Test.** `TestUnrecoveredLeaderDoesNotConfirmAGatewaysAdvice`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** One optional heartbeat field.
