# Bug 7716 (open): a disk's stall removes all its whole copies

- **Found by** a tester, at d74b435e, with the script `lean-disk-stall-removes-all-copies`.
- **Symptom.** A disk that is 99% free hangs for 35 s. None of its 28 whole copies remains 100 s later.
- **Cause.** `hasRoom` is false whenever the store is not writable, and `runRemovals` takes that for a lack of space.
- **Possible fix.** Remove copies only for lack of space, and scan again once there is room.
- **Test.** `TestCopySurvivesAStallOfItsDisk`, an expected failure.
