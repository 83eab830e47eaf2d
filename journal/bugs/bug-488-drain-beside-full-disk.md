# Bug 488: a drain beside a full disk exceeds f shards per node without `--force`

- **Found by** the model tester `enroll`, with `enroll-drain-beside-full-disk`.
- **Symptom.** One of five nodes has `disk_full` or is in maintenance. Draining another succeeds, and gives a node 2 shards of a partition with `f` = 1.
- **Cause.** The check of bug 481 compares with a plan that ignores free space, in which that node still gains no slot.
- **Fix.** A plan reports its `Outcome`: the most shards of a partition per node, host and zone, once its remainder is applied too. A change needs `--force` if that exceeds `f`, the present value and that of a plan without the change, at a level where the remaining members, available or not, are in four domains.
- **Tests.** `TestDrainThatExceedsTheFaultLimitBesideAFullDiskNeedsForce` fails without the fix and passes with it. On real processes, the drain beside a node in maintenance is now refused.
- **Cost.** A drain to three eligible nodes needs `--force` while a fourth member is down and not declared lost.
- **Rejected.** Refusing every plan that breaks a limit which the committee keeps. A drain of one of four members is documented to need no `--force` (`TestDrainToThreeMembersNeedsNoForce`), and an excess could grow unchecked (bug 492).
