# Bug 7703 (open): one broken link stops the scheduled rotations

- **Found by** a tester, at d74b435e, with the script `control-broken-link-stops-rotations`.
- **Symptom.** A replaced node cannot reach its successor, and stays `draining`. After one more `gimbal rotate`, every scheduled rotation moves no slot, without a warning or an alert.
- **Cause.** `isReleased` drops a source only if it is cut off from over `f` shards. `planEpoch` lets the schedule yield to the deferred replacement without a limit.
- **Possible fix.** Release or report a source that holds a complete slot after the deadline, and let a deferred replacement expire after one interval.
- **Test.** `TestScheduleContinuesBesideASourceThatCannotRelease`, an expected failure. It passed with a trial fix.
