# Bug 6600: a restore was refused just after the instance was killed

- **Symptom.** Under load, `TestUpRestoresItsS3CatalogWithoutOtherSteps` once got "another gimbal-s3 is serving or restoring" from `finish-restore`, after it had killed the only instance.
- **Cause.** A process shows as a zombie once its main thread has exited, but keeps its locks until the last thread has. In a trial with 30 threads, the lock was still held at that point
  after 52 of 100 kills, and after none once one thread was left. The test took a zombie for ended, and `gimbal-s3` tried the lock only once.
- **Fix.** `gimbal-s3` waits up to 2 s for the lock, as the other processes do, so that a script can kill and restore. The tests' `isRunning` also waits for the last thread.
- **Test.** `TestLockCatalogWaitsForAnExitingInstance`.
