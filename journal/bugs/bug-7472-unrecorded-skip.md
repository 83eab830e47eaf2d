# Bug 7472: a node from before a restore overrode later writes if the committee lacked the skip

- **Found by** a tester, at 0ec53aa6, with `retest-history-unrecorded-restore`.
- **Symptom.** The backup was of format 2, or a controller of d74b435e led an epoch after the restore. One node returned, and 4 of 4 private blobs were public.
- **Cause.** Only the first committee after the restore could record the skip.
- **Fix.** The controllers' `MinEpoch`, which d74b435e keeps, shows a skip that the committee lacks. The next committee of format 3 records it with era 0, so every node from before it closes its store.
- **Test.** `TestLeaderRecordsTheSkipThatItsPredecessorDropped`. The script passes in both variants.
- **Cost.** Such a node needs an import even if it is from the backup's era. Nothing keeps it out while the controller of d74b435e leads.
