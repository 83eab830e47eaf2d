# Bug 179: a leader recovered from one standby while every witness ran on an empty mount

- **Found by** the model tester `restore`, with `restore-stale-standby-forks-epochs`, `restore-stale-standby-blocks-restore` and `restore-ignores-backup-beside-standby`. The fixes of bugs 125 and 140 were incomplete.
- **Symptoms.** The leader signed epochs from the standby's outdated committee, which outranked the real disks, so 8 of 8 blobs got 503. `restore` refused a newer backup, so a revoked token worked again. With a backup of the same epoch, it exited 0 and dropped its drains.
- **Cause.** The wait for the operator applied only to an unknown or restored committee. Recovery needs no intact witness once every member has answered.
- **Fix.** A leader records in `IsCollected` that a node or gateway supplied its first committee. It then waits too, while at most a third of the witnesses are intact and over a third are on empty or old disks. The declaration skips the lost epochs' numbers.
- **Tests.** `TestStateOfAStandbyAloneNeedsALossDeclaration` and `TestBackupAppliesBesideASurvivingStandby` fail without the fix and pass with it. The three scripts pass.
- **Cost.** In that state, no change works before `declare-lost` or the disks' return. The checkpoint has one more optional field, which 253fbd9 ignores.
- **Rejected.** Waiting without that record would also stop a leader whose own disk is intact. A record in memory would end with a restart, after which the collected committee looks like the leader's own. Bug 183 later showed that such a leader must wait too.
