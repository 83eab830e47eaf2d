# Bug 7714: a node that cannot create segments is never evicted

- **Found by** a tester, at d74b435e, with the script `lean-failing-disk-is-never-evicted`.
- **Symptom.** `segments/` refuses new files while the rest of the store is writable. With `--eviction-timeout 30s`, the node keeps its slots after 150 s without storing a pair.
- **Cause.** `probeFailedDisk` writes outside `segments/` and clears the error every 2 s, which resets the failure time in `Monitor.Observe`.
- **Fix.** The probes that decide on the disk's health also write `segments/probe`. Those that tell a bad sector from a bad disk are unchanged.
- **Test.** `TestDiskStaysFailedWhileNoSegmentCanBeCreated`.
- **Cost.** One more synced write of 8 KiB every 10 s. An earlier release moves a probe file that a crash has left to `lost+found/`.
