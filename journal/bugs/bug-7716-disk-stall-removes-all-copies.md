# Bug 7716: a disk's stall removes all its whole copies

- **Found by** a tester, at d74b435e, with the script `lean-disk-stall-removes-all-copies`.
- **Symptom.** A disk that is 99% free hangs for 35 s. None of its 28 whole copies remains 100 s later.
- **Cause.** `hasRoom` was false whenever the store was not writable, and `runRemovals` took that for a lack of space.
- **Fix.** Copies are removed only for lack of space. A check that finds no copy while the disk has failed is retried, instead of counting as settled.
- **Test.** `TestCopySurvivesAStallOfItsDisk`.
- **Cost.** None.
