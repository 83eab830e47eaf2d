# Bug 379: a node that restarts on a full disk acknowledges no deletion

- **Found by** the model tester `suffix`, with `suffix-full-disk-restart-refuses-deletions`. 253fbd9 has it too.
- **Symptom.** Another program filled the disks of two of four nodes, and both restarted. Every DELETE got 503 and freed nothing, in 5 of 5 runs. Without the restart it got 204.
- **Cause,** from the code and the logs. The index opens read-only, so the first step of the counters fails, and every acknowledgement waits for that step.
- **Fix.** The store keeps reserve files, sized for the tables that Pebble writes when it opens. After `ENOSPC` or `EDQUOT` it removes one and repeats the write.
  Index compactions pause on a full disk, since one would use up the reserve and then fail every sync.
- **Test.** `TestNodesThatRestartOnFullDisksServeDeletions`, `TestStoreAcknowledgesAfterEveryRestartOnAFullDisk`. Two of four nodes were also killed, filled and restarted three times,
  on tmpfs, ext4, XFS and btrfs. All 204 deletions got 204, and every segment byte was freed.
- **Cost.** 1 MiB per node, and about 9 MiB after 100,000 index changes. Earlier releases ignore the directory.
- **Tried.** A minimum of two files of 128 KiB failed at the third restart, because the other program took the unused rest of each.
- **Open.** A node has no reserve if its disk has been full since before the upgrade, or if another program keeps taking what deletions free until the reserve is used up.
  No finite reserve covers that. `TestStoreWithoutReserveFilesAcknowledgesAfterARestartOnAFullDisk` is the expected failure.
- **Also open,** found by the model tester `window` with `window-uploads-drain-reserve`: the records of about 3,000 uploads use up a full node's reserve, and it restarts read-only.
  A prototype refused such commits and skipped their records in the index sync once the reserve was in use. It kept 15 of 16 files, but the DELETE still failed for 40 s.
  By the code, a restarted node votes only after a complete round (I1), which needs every record. No finite reserve holds those, so a fix needs votes from a partial index.
  `TestStoreAcknowledgesAfterManyUploadsAndARestartOnAFullDisk` is the expected failure.
- **Why it stays open.** No further fix was built; this is reasoning.

  | Option | Obstacle |
  |---|---|
  | Acknowledge without a write | After a crash, the node has no tombstone and an old snapshot passes for current, so a 204 could be undone (D11). |
  | Pay with the deleted pairs' blocks | A small pair frees no whole block, and the other program can take what is freed. |
  | Store tombstones in the names of empty files | Directories and inodes need blocks too, and on a copy-on-write file system so does every change. |
  | Vote from a partial index | This would cover the drained reserve. But the vote could miss a later generation, so it changes I1 and the protocol. It is the one option left, and is untried. |
