# Bug 476: an approval just after a silent failure still revoked the running process

- **Found by** the model tester `quorum`, with `quorum-approval-after-silent-failure-revokes`.
- **Symptom.** `enroll approve --replace` failed without a grant 1 s after half of the witnesses were paused. Its revocation took effect when they resumed.
- **Cause.** The check of bug 472 counted silent nodes as up for 12 s.
- **Fix.** It requests a survey, and counts only nodes that send a heartbeat after that. If the revocation is already queued, the error says so.
- **Test.** `TestReplacementIsNotQueuedWhileSilentWitnessesCountAsUp` and the script fail without the fix and pass with it.
- **Cost.** One survey per approval. Nodes that fail between that heartbeat and the epoch still leave the change queued.
