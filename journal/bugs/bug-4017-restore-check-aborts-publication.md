# Bug 4017: A publication gets 409 while the restore check repeats an earlier withdrawal

- **Found by:** The model tester `publish`, with `publish-s3-restore-check-aborts-publication`. The fix of bug 264 caused it; c227f37 passes.
- **Symptom:** 24 objects were withdrawn after the backup, and the catalog was restored within `--deletion-delay`. Each was then published once, without any fault.
  8 and 23 of those requests got `OperationAborted`, which aws-cli does not retry. After the check, none did.
- **Cause:** The check replaces the object's reference, and a publication cannot distinguish that from a client's withdrawal. The journals of bugs 3043 and 290 name this limit.
- **Test:** `TestS3PublicationSucceedsWhileTheRestoreCheckRepeatsAnEarlierWithdrawal` is expected to fail.
- **Not built:** Make a publication of an unchecked object wait for `startRepair` even if its reference is live. That wait would widen bug 293.
- **End:** The restore check no longer exists, so nothing competes with a publication. `TestS3RestoreKeepsAnObjectPublicOnlyIfItHasStayedSo` holds the promise ([design](../design/s3-restore.md)).
