# Bug 363: repairs displaced a handover on slow disks

- **Found by** a model, in [an earlier entry](../design/disk-scheduler.md#a-slow-disk). Another model reproduced it with `gimbal-lab node`, whose disks took 50 ms per operation: 7 nodes, 300 blobs of 600 KB, a 10% reshuffle and one reader.
- **Symptom.** No byte came from a source after 121 s. After 592 s, 1,236 of about 1,900 pairs were still missing, and one arrived per second.
- **Cause.** A queue at a source made it look slow, so its receivers rebuilt the pairs, with 43 reads for each instead of one. Those reads lengthened every queue, and after a silent source they even came first.
- **Fix.** Such reads come after copies, unless the source is down. A repair takes one pair from a slow source, and twice as many after each that needed under 2 s. The calls to a source are cancelled only while a repair can start,
  or after ten times their timeout.
- **Also fixed.** A repair held its partition's lock while its syncs waited for the disk, so that a release behind it would block all commits. The new test hung on that.
- **Test.** `TestReshuffleOnSlowDisksIsNotReplacedByRepairs`. The real handover ends after 303 s on 7 nodes and 136 s on 16, in one run each.
- **Cost.** On saturated disks, the pairs of a slow source wait for the other copies. A drain of a paused node took 12 and 5 s before, and 5 and 5 s after. The lab's scenarios with slow links were not run again.
  The last few pairs still go through repairs, which took about 100 s of each run above.
