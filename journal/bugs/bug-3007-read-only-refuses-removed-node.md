# Bug 3007: `approve --read-only` needs an epoch for a node that is being removed

- **Found by** the model tester `enroll`, with `enroll-read-only-refuses-removed-node`.
- **Symptom.** Three of four nodes lose `identity/` during their removal, and the controller restarts. Each approval fails, and reads get 503.
- **Cause.** The fix of bug 398 relies on `isEnrolled`, which is false for a node that is being removed.
- **Fix.** That of [bug 491](bug-491-read-only-cancels-removal.md): `--read-only` never needs an epoch. That of [bug 3006](bug-3006-revoked-nodes-cannot-enroll.md) covers an approval with unchanged keys.
- **Test.** `TestNodeEnrollsWithoutAnEpochDuringItsRemoval` fails without the fix and passes with it. On real processes, the three approvals passed, the removals ended, and the blob was readable.
- **Cost.** None known.
