# Bug 489: removing a standby needs `--force` while a node exceeds f shards

- **Found by** the model tester `enroll`, with `enroll-standby-removal-needs-force`.
- **Symptom.** After a forced drain has exceeded the limit for lack of free space, `nodes remove` refuses the drained node, which owns no slot.
- **Cause.** The check of bug 481 does not compare with the state before the change.
- **Status.** Open; no fix was tried.
- **Test.** `TestStandbyRemovalNeedsNoForceWhileTheFaultLimitIsExceeded` is an expected failure.
