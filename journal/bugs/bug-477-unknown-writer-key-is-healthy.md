# Bug 477: a gateway whose writer key a restored committee lacked counted as writable

- **Found by** the model tester `quorum`, with `quorum-unknown-writer-key-is-healthy`.
- **Symptom.** After a backup from before `enroll approve --replace` was restored, every upload got 503 while `health` was `healthy` or `degraded`.
- **Cause.** The leader looked up writer keys by the gateway's name.
- **Fix.** A gateway reports its key's ID. If the committee lacks that, the gateway counts as read-only, and `status` names the command to repeat.
- **Test.** `TestGatewayWithAnUnlistedWriterKeyMakesWritesUnavailable` uses the new interface. The script fails without the fix, and both pass with it.
  The tester `replay` found that it missed a gateway that reports no ID. `TestStatusNamesAGatewayWhoseKeyTheRestoredBackupLacks` fails then.
- **Cost.** One more optional field in a poll.
