# Bug 3006: revoked nodes cannot enroll again if an epoch needs them

- **Found by** the model tester `enroll`, with `enroll-revoked-nodes-cannot-enroll`.
- **Symptom.** After `revoke node --force` of the only node, or of two of four nodes in maintenance, every approval fails. With one node, reads get 503.
- **Cause.** Since the fix of bug 256, those revocations succeed without a plan. `isEnrolled` is false for a node that is being removed, so its approval needs an epoch.
- **Fix.** A removal no longer prevents an approval without an epoch. The approval ends the removal in the checkpoint, as one with an epoch does. A node with new keys uses `--read-only`, and then `--replace`.
- **A second case.** If the node is already down, its revocation stays queued, and every grant would be void from that epoch. `--read-only --force` now issues such a grant, so that the node can let the epoch start. Without `--force`, the error says so.
- **Tests.** `TestOnlyNodeEnrollsAgainAfterItsRevocation` fails without the fix and passes with it. `TestForcedReadOnlyApprovalLetsAQueuedRevocationStart` covers the second case. On real processes, reads and writes returned with one node and with two of four, each with the same and with new keys, and in the second case.
- **Cost.** If an absent witness holds a later checkpoint than the leader's, that one wins, and the removal continues.
- **Rejected.** A grant for the reserved epoch would survive the queued revocation, but also one that the operator adds before that epoch starts.
