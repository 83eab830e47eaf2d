# Bug 407: `backup` overwrites other files

**Found by** the model tester `operator`, with `operator-backup-overwrites-other-files`.

**Symptom.** It replaced `genesis`.

**Cause.** Any CBOR map passed for a backup.

**Fix.** A backup must have a committee, a checkpoint and a policy.

**Test.** `TestBackupDoesNotOverwriteTheGenesisFile`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None.
