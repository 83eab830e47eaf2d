# Bug 7101: a node from before a restore replaced the controllers' state

- **Found by** a tester, at d74b435e, with `floor-returned-node-stops-restored-cluster` and `floor-lost-checkpoint-marks-disks-old`.
- **Symptom.** One node returned after a restore. The era jumped from 0 to 8, or every current disk became `disk_old`. All reads and writes got 503.
- **Cause.** Its checkpoint had a higher era and revision, and nothing showed that it belonged to the lost history.
- **Fix.** The committee lists the skips of the epoch number. A leader ignores a checkpoint from before the latest, and drops its own state if that is from before it.
  The revision and the policy's version jump with the epoch. A node whose era the cluster has reused closes its store, and `status` asks for its import.
- **Tests.** `TestNodeFromBeforeARestoreChangesNeitherTheEraNorALaterWrite`, `TestNodeFromBeforeANewStartChangesNoState`, `TestEraStaysReusedAfterLaterErasAndSkips`. Both scripts pass.
- **Cost.** A process that returns no longer brings back the blocks and revocations of the lost history. The manual already says to repeat them.
- **It also ends** the revival of [bug 5223](bug-5223-enrolled-forgotten-node-revives-blob.md) under a leader that has not heard from the node. Its records rank below every later deletion, or it refuses the committee.
  Such a leader still reports `healthy` while the node is down: no surviving state names it ([bug 187](bug-187-declaration-ignores-later-nodes.md)).
