# Bug 473: nodes whose keys a restored committee lacked counted as intact

- **Found by** the model tester `runbook`, with `runbook-stale-node-keys-are-healthy`.
- **Symptom.** After a backup from before `enroll approve --replace` was restored, uploads got 503 while `health` was `healthy`.
- **Cause.** Nothing compared a node's signing key with the committee's.
- **Fix.** The node reports the mismatch. It then counts as `read_only`, gains no slots, and `status` names the command to repeat.
- **Test.** `TestNodesWithOtherKeysThanTheCommitteeMakeWritesUnavailable` fails without the fix and passes with it. The script passes with it.
- **Cost.** One more optional field in a node's report.
