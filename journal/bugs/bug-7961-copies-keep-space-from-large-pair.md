# Bug 7961: whole copies keep their space from a large missing pair

- **Found by** a tester of the fix of bug 7713, at d28b6ebd, with the script `test-handover-copies-block-repair`. It also fails before that fix.
- **Symptom.** A node misses a pair of 89 MiB, and reports 105 MiB as free, 24 of them in whole copies. After 160 s the pair is still missing, and the cluster is `degraded`.
- **Cause.** The copies yielded only to a low free space, which is sampled every 9 s. The unfinished pair is erased as soon as it fails, so the samples miss it. Since the fix of 7713, it was not even written again.
- **Fix.** The copies' limits count the largest refused pair that would fit without them. The script then completes in 15 s.
- **Test.** `TestCopiesYieldTheirSpaceToAMissingPair`. The simulation's `limitDiskSize` now counts the copies too.
- **Cost.** That node's small blobs are read from slivers until it has room for copies again.
