# Bug 489: removing a standby needs `--force` while a node exceeds f shards

- **Found by** the model tester `enroll`, with `enroll-standby-removal-needs-force`.
- **Symptom.** After a forced drain has exceeded the limit for lack of free space, `nodes remove` refuses the drained node, which owns no slot.
- **Cause.** The check of bug 481 does not compare with the state before the change.
- **Fix.** That of [bug 488](bug-488-drain-beside-full-disk.md).
- **Test.** `TestStandbyRemovalNeedsNoForceWhileTheFaultLimitIsExceeded` and a run on real processes fail without the fix and pass with it.
- **Cost.** None known.
