# Bug 3006: revoked nodes cannot enroll again if an epoch needs them

- **Found by** the model tester `enroll`, with `enroll-revoked-nodes-cannot-enroll`.
- **Symptom.** After `revoke node --force` of the only node, or of two of four nodes in maintenance, every approval fails. With one node, reads get 503.
- **Cause.** Since the fix of bug 256, those revocations succeed without a plan. `isEnrolled` is false for a node that is being removed, so its approval needs an epoch.
- **Status.** Open; no fix was tried. With one node, `nodes activate --force` fails as queued, but lets `approve --read-only` pass. With four, `nodes declare-lost` lets `approve --replace --force` pass.
- **Test.** `TestOnlyNodeEnrollsAgainAfterItsRevocation` is an expected failure.
