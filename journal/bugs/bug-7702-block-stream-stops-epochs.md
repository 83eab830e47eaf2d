# Bug 7702: a stream of policy changes stops all epochs

- **Found by** a tester, at d74b435e, with the script `control-block-stream-stops-epochs`.
- **Symptom.** With 80 `gimbal block` commands a second and a round trip of 80 ms to the nodes, no epoch starts in 60 s, and a revoked gateway still writes. The status is `healthy`.
- **Cause.** Each policy change raises the checkpoint's revision in `commitState`. `confirmCheckpoint` needs `2f + 1` witnesses on exactly the current checkpoint, and `runStep` starts no epoch until then.
- **Fix.** A commit that changes only the policy keeps the checkpoint and its revision, and so its confirmation and the time from which a stall counts.
  The policy has its own version, and `ChangePolicy` counts its quorum by that.
- **Test.** `TestEpochsStartDuringAStreamOfBlocks`. The script has 7 epochs in 60 s, and the revocation takes 2 s.
- **Cost.** None. A block no longer sends a checkpoint to each replica.
