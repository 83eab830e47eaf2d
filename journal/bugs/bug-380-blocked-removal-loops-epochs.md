# Bug 380: a blocked removal made a split rotation start epochs in a loop

- **Found by** the model tester `removal`, with `removal-blocked-source-epoch-loop`. The fix of bug 158 caused it.
- **Symptom.** With four shards and one partition, a reshuffle started 27 empty epochs in 15 s.
- **Cause.** The leader took a retained source for released, and the planner did not, so each plan deferred its moves and the next was due at once.
- **Fix.** Both use `isReleased`.
- **Test.** `TestBlockedRemovalStartsNoEmptyEpochs`.
- **A second fix.** The rest of a split rotation, and so `rotate --wait`, still waited for the removal. A blocked removal now keeps the node as a member but not as a source, so no rotation waits for it. `TestSplitRotationFinishesWhileARemovalIsBlocked` fails without that and passes with it.
- **Cost.** After the real disks return, reads wait until their owners have copied the offered pairs.
