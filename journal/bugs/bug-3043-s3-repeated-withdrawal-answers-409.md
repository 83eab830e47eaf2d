# Bug 3043: A withdrawal got 409 while the restore check repeated it

- **Found by:** The model tester `barrier`, with `barrier-s3-repeated-withdrawal-answers-409`. The fix of bug 264 caused it.
- **Symptom:** The owner repeated 24 withdrawals after a restore, and 10 got `OperationAborted`. All objects ended private.
- **Cause:** PutObjectAcl started again only if the reference was dead, but the check now also replaces live ones.
- **Fix:** A withdrawal also starts again once if its object had later references.
- **Test:** `TestS3WithdrawalSucceedsWhileTheRestoreCheckRepeatsIt`.
- **Limits:** By reading, a publication that loses this race still gets 409. It cannot distinguish the check from a client's withdrawal, which it must not undo.
