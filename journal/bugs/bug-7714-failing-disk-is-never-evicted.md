# Bug 7714 (open): a node that cannot create segments is never evicted

- **Found by** a tester, at d74b435e, with the script `lean-failing-disk-is-never-evicted`.
- **Symptom.** `segments/` refuses new files while the rest of the store is writable. With `--eviction-timeout 30s`, the node keeps its slots after 150 s without storing a pair.
- **Cause.** `probeFailedDisk` writes outside `segments/` and clears the error every 2 s, which resets the failure time in `Monitor.Observe`.
- **Possible fix.** Probe in `segments/`, and keep the failure time until a pair has been stored.
- **Test.** `TestDiskStaysFailedWhileNoSegmentCanBeCreated`, an expected failure.
