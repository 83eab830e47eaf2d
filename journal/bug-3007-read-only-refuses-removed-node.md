# Bug 3007: `approve --read-only` needs an epoch for a node that is being removed

- **Found by** the model tester `enroll`, with `enroll-read-only-refuses-removed-node`.
- **Symptom.** Three of four nodes lose `identity/` during their removal, and the controller restarts. Each approval fails, and reads get 503.
- **Cause.** The fix of bug 398 relies on `isEnrolled`, which is false for a node that is being removed.
- **Status.** Open; no fix was tried. `nodes drain --force` fails as queued, but lets the approval pass.
- **Test.** `TestNodeEnrollsWithoutAnEpochDuringItsRemoval` is an expected failure.
