# Bug 3036 (closed with bug 3033): a killed upload took the space for its own repair

- **Found by** the model tester `inode`, with `inode-killed-upload-blocks-own-repair`. The fix of bug 182 caused it.
- **Symptom.** A node whose store had once been replaced had room for one pair of 25 MB, and was killed while it received it. It kept the partial pair, and stayed `catching_up` for 330 s.
- **Cause.** After a crash, a store with key `h` salvages each segment without an indexed pair. It listed its own partial write as a lost pair, whose bytes stay until it is replaced.
- **Tried and undone.** Such a store listed the first pair of each new segment under key `w` while it wrote it, and a start forgot a salvaged partial pair with the same blob, shard and location.
  After a rollback, a stale key erased a confirmed pair: [bug 192](bug-192-stale-unfinished-key-erases-partial-copy.md).
- **Rejected.** Exempting segments by number. Numbers restart after an index loss, so a returned file can have that of any new segment.
- **Tests.** `TestOwnPartialWriteIsRemovedAfterACrash` is an expected failure of [bug 3033](bug-3033-kept-pair-blocks-own-repair.md), which lists this symptom. `TestPartialCopyIsKeptAfterAnIndexLossAndACrash` guards against a loss.
