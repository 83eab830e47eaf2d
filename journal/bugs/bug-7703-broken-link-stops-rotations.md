# Bug 7703: one broken link stops the scheduled rotations

- **Found by** a tester, at d74b435e, with the script `control-broken-link-stops-rotations`.
- **Symptom.** A replaced node cannot reach its successor, and stays `draining`. After one more `gimbal rotate`, every scheduled rotation moves no slot, without a warning or an alert.
- **Cause.** `isReleased` drops a source only if it is cut off from over `f` shards. `planEpoch` lets the schedule yield to the deferred replacement without a limit.
- **Fix.** A source reports the slots whose running owner has answered no request for a minute. `isReleased` drops it from those that the owner has completed without a lost blob,
  as it does a source that is down. Whatever else holds a release, the schedule stops yielding to a remainder that has made no progress between two scheduled rotations.
- **Test.** `TestSourceWithoutALinkToItsSuccessorStopsDraining`, `TestScheduleContinuesBesideASourceThatCannotRelease`.
- **Cost.** The source keeps its pairs until the link works (see also [bug 7960](bug-7960-broken-link-cancels-notice.md)). The stalled rest of the operator's rotation is dropped. Reports and the state each have a new optional field.
