# Bug 176: a full disk that hangs counts as readable, and confirms releases

- **Found by** a model, from the suspicion that hung disks share bugs 163 and 164.
- **Symptom.** Another program filled three of four disks, and then `strace` delayed their reads and writes. After 40 s, reads got 503, but the nodes had only `disk_full` and the health was `writes_unavailable`.
  In a test, such an owner also confirmed a release. Disks that were not full were reported correctly.
- **Cause.** Only `checkDisk` times its probe, and it skipped a disk with any write error, `ENOSPC` included. So did `ProbeUsage`.
- **Fix.** Both skip only a failed disk.
- **Test.** `TestOwnerWithAHungDiskConfirmsNoPairAndIsUnreadable`.
- **Cost.** A full disk gets the probes of a working one, beside its own every 2 s.
- **Tried.** The first version hung that test: two probes now wait for each other, and `synctest` does not advance the time past a mutex. It is a channel now.
