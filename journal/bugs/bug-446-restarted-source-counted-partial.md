# Bug 446: a restarted source counted as partial in a handover of two epochs

**Found by** a model, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** A handover on slow links outlasted its epoch, blobs were stored, and a source restarted. `health` stayed `degraded` with "missing data". Without the second epoch it was `healthy`.

**Cause.** After a restart a source scans its index, and expects a pair for every record before the current epoch. It does not know in which epoch it lost the slot.

**Fix.** The source reports the lowest epoch of a record whose pair it lacks. The leader compares that with the epoch in which the slot got its owner.

**Test.** `TestRestartedSourceNeedsNoPairsFromAfterItsSlotsMoved` fails without the comparison and passes with it.

**Cost and limits.** The report has an optional field, and the scan no longer ends at the first missing pair. A source that restarts after releasing some of its pairs counts as partial. It releases only once the owner has tried every pair, so that lasts only if the owner failed to copy one.

**Under a new leader.** The epochs of the moves are now in the checkpoint, with the record of bug 445. The test also restarts the controller on an empty disk, and fails without that.

**Rejected without a trial.** Trusting a restarted source of an intact slot: it may have lost segments while it was stopped.
