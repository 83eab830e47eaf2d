# Bug 491: `approve --read-only` cancelled a removal

- **Found by** a model fixer, who reproduced a lead on real processes.
- **Symptom.** A node lost the flag `removed` with the approval, and stayed a member.
- **Cause.** While an epoch could start, `--read-only` was an ordinary enrollment with the old signing key.
- **Fix.** The change has the field `read_only`. The leader only checks that the committee lists the node unchanged, and returns the current epoch.
- **Tests.** `TestOnlyAReadOnlyApprovalKeepsARemoval` and `TestReadOnlyApprovalRefusesAnyChange` fail if the leader ignores the field, and pass with the fix.
- **Cost.** `--read-only` refuses a new address, zone, host or weight. A leader of 253fbd9 ignores the field.
- **Rejected.** An epoch that keeps the removal could unregister the node itself. The grant would name that epoch, and so outlive the revocation.
