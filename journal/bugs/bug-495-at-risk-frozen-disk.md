# Bug 495: `at-risk` counted a node as empty whose file system had just been frozen

- **Found by** a model fixer, who reproduced a lead on real processes with `fsfreeze` on ext4.
- **Symptom.** Two runs in the first 15 s after the freeze of the only node timed out and failed, while all 16 blobs were readable.
- **Cause.** Since the fix of bug 164, a listing waited for a write probe. That blocked it until the node declared its disk failed.
- **Fix.** A listing waits 1 s for the write, and then relies on a read probe. A release still waits for the write.
- **Test.** `TestDiskWithHungWritesListsHoldingsOnlyIfItReads` and the run fail without the fix and pass with it.
- **Cost.** Each page takes 1 s until the disk counts as failed: 10 s in all in that run.
- **Not a bug.** A node that `SIGSTOP` pauses for over 5 s serves no reads, and counts as empty with a warning, as documented. Directly after pauses of 3 to 40 s, the listing was exact.
