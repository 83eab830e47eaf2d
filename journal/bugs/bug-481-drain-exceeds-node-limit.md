# Bug 481: a drain gave nodes more than f shards without `--force`

- **Found by** the model tester `quorum`, with `quorum-drain-exceeds-node-limit`.
- **Symptom.** One of the four remaining nodes had a small disk. The drain succeeded, and uploads failed once one node was down.
- **Cause.** The planner lifts a failure domain's limit if the slots do not fit otherwise, and no guard checked that.
- **Fix.** The plan reports the lifted limits. A drain, removal or weight needs `--force` if a plan that ignores free space lifts fewer. `ExceedsLimits` would cover only the first epoch of a split drain.
- **Test.** `TestDrainThatExceedsTheFaultLimitForLackOfRoomNeedsForce` and the script fail without the fix and pass with it.
- **Cost.** One more plan in that case. An eviction still lifts the limit, since the shards would otherwise remain failed.
