# Bug 7302: a liar revived a blob by revealing its tombstone late

- **Found by** the model of the [tombstone floor](../design/tombstone-floor.md#a-hidden-deletion), and listed as a limit and a weaker promise at d74b435e.
- **Symptom.** A deletion reaches only the liar, which gives the tombstone to A and B just before the floor. They answer 404 and drop it. C and the liar then serve the blob, and it spreads again.
  Without a liar, the floor undid a failed deletion that few nodes had.
- **Cause.** An index dropped a tombstone by its age alone. The age shows that every index has it only if it was certified.
- **Fix.** An old tombstone still counts as absent, but stays in the index until every owner, voter and source has confirmed that it has no record which it replaces. Owners and voters must be synced for that.
  An index that has such a record takes the old tombstone, from a sync or from the answer to a check. Catching up no longer removes it. An index without such a record ignores it, so the drop ends.
- **Tests.** `TestFloorLateTombstoneIsFinalAfterA404` (mutation `floor-drop`). The model passes with `ConfirmsDrops`, in up to 2,828,562 states. It fails in 13 steps if catching up removes the tombstone, and in 14 if an unsynced index confirms.
  The confirmation is one step there, and a deletion of all references is not modelled.
- **A replaced test.** `TestFloorRule5IndexBehindTheFloorIsNoHolder` required the drop beside an isolated owner that still had the record, which is this bug. That owner now returns on an old disk. The test still fails under `floor-behind-holder`.
- **Cost.** None for a read, a 404 or a write. By arithmetic, a node sends each tombstone once to each other holder: 13 KB with 64 of them, or 1 GB a day for 82,000 tombstones.
  A holder that is silent, unsynced or lying delays the drops of its partitions, and `status` names it only if it also delays the era. The collector then scans again, at most hourly in the long run.
- **Not covered.** A node of d74b435e drops by age, and a tombstone from before a declared loss is dropped by age too, since its rank may have been reused.
