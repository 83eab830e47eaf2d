# Bug 488: a drain beside a full disk exceeds f shards per node without `--force`

- **Found by** the model tester `enroll`, with `enroll-drain-beside-full-disk`.
- **Symptom.** One of five nodes has `disk_full` or is in maintenance. Draining another succeeds, and gives a node 2 shards of a partition with `f` = 1.
- **Cause.** The check of bug 481 compares with a plan that ignores free space, in which that node still gains no slot.
- **Status.** Open; no fix was tried.
- **Test.** `TestDrainThatExceedsTheFaultLimitBesideAFullDiskNeedsForce` is an expected failure.
