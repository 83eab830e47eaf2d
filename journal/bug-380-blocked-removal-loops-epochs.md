# Bug 380: a blocked removal made a split rotation start epochs in a loop

- **Found by** the model tester `removal`, with `removal-blocked-source-epoch-loop`. The fix of bug 158 caused it.
- **Symptom.** With four shards and one partition, a reshuffle started 27 empty epochs in 15 s.
- **Cause.** The leader took a retained source for released, and the planner did not, so each plan deferred its moves and the next was due at once.
- **Fix.** Both use `isReleased`.
- **Test.** `TestBlockedRemovalStartsNoEmptyEpochs`.
- **Cost.** The rest of a split rotation starts no epoch of its own until the removal is unblocked.
