# Bug 492: a weight raised a node's excess over f shards without `--force`

- **Found by** a model fixer, who reproduced a lead on real processes.
- **Symptom.** After a forced drain beside a node in maintenance, a node held 2 of a partition's 4 shards. Enrolling one again with the weight 10,000 gave it all 4.
- **Cause.** `checkFaultLimits` skipped enrollments. It also counted only the lifted limits, and without a limit the shares follow the weights.
- **Fix.** The check of [bug 488](bug-488-drain-beside-full-disk.md) compares shard counts, and covers an enrollment that changes a member's weight, zone or host.
- **Test.** `TestWeightThatRaisesAnExcessOverTheFaultLimitNeedsForce` and the run fail without the fix and pass with it.
- **Cost.** None known.
- **Rejected.** Treating the enrollment as `nodes weigh` would end the node's maintenance, and let `approve --replace --force` fill disks above 92%.
