# Bug 7702 (open): a stream of policy changes stops all epochs

- **Found by** a tester, at d74b435e, with the script `control-block-stream-stops-epochs`.
- **Symptom.** With 80 `gimbal block` commands a second and a round trip of 80 ms to the nodes, no epoch starts in 60 s, and a revoked gateway still writes. The status is `healthy`.
- **Cause.** Each policy change raises the checkpoint's revision in `commitState`. `confirmCheckpoint` needs `2f + 1` witnesses on exactly the current checkpoint, and `runStep` starts no epoch until then.
- **Possible fix.** Confirm the newest checkpoint that a quorum stores, or keep the revision if only the policy changes.
- **Test.** `TestEpochsStartDuringAStreamOfBlocks`, an expected failure. It passed with a trial fix.
