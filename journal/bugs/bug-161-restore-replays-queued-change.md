# Bug 161: `restore` applied an old queued change to a newer committee

- **Found by** the model tester `runbook`, with `runbook-restore-replays-writer-keys`.
- **Symptom.** After the loss of the controller and the witnesses, a backup with a queued revocation removed a later gateway's writer key and reactivated a retired one. Saved blobs of intact partitions got 503.
- **Cause.** Recovery took the pending changes from the highest revision, even if later epochs had applied them, and the pending list of writer keys replaced the committee's.
- **Fix.** A merge drops the pending changes of a state once it has a committee of at least that state's reserved epoch. Pending writer keys can only add or retire keys.
- **Test.** `TestQueuedChangeOfAnOldCheckpointUndoesNoLaterChange` fails without the fix and passes with it. The script passes with it.
- **Cost.** None. Quarantines are in no committee, so they still come from the backup. For drains, see bug 478.
