# Bug 7611: an upload hid an older copy of a segment

- **Found by** a tester of [bug 7352](bug-7352-older-copy-under-running-node.md), with `SCENARIO=older UPLOAD=1 retest-erasure-store-faults`. That fix had named it as a limit, but the manual had not.
- **Symptom.** A backup was copied over the segments of four running nodes, and six uploads followed. Deleted content was on every node 76 s later. After one more deletion, it also outlasted a restart.
- **Cause.** The store attributed the new modification time to its own writes. So the fix of bug 7352 missed the segments that receive uploads.
- **Fix.** If the store has written the file since the previous check, it reads up to 256 bytes of the lowest extent of each erasure, and sweeps the segment unless they are zeros.
  The sweep is that of bug 7352, and erases nothing that the index refers to.
- **Rejected without a trial.** Sweeping whenever the time is ambiguous would seal every active segment within 30 s of its first erasure.
- **Test.** `TestOlderCopyOfASegmentIsNoticedBesideOwnWrites`. In the script, the content now left within 21 s, and within 9 s with the later deletion.
- **Cost.** Up to 16 small reads, usually of holes, every 30 s and before each erasure, in a segment that has erased bytes and is being written.
- **Limit.** By the code, a copy is still missed if it ends during an erasure in that file, or has none of the 16 samples that are kept.
