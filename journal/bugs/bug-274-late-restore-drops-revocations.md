# Bug 274: `restore` accepted a backup of a skipped epoch and ignored its committee

- **Found by** the model tester `witness`, with `witness-late-restore-drops-revocations`.
- **Symptom.** After `declare-lost`, `restore` exited 0, but an admin that the backup revokes still created a token.
- **Cause.** After the jump of the epoch number, every lower epoch looked like an ancestor. The fix of bug 179 exposed this without an earlier restore.
- **Fix.** The state records the latest 64 skipped ranges, and `restore` refuses a backup from one.
- **Test.** `TestBackupOfASkippedEpochIsRefused` fails without the fix and passes with it. The script passes.
- **Cost.** The checkpoint has the optional field 70, which 253fbd9 ignores. Ranges that an earlier release skipped are unknown.
