# Bug 7471: a loss that d74b435e had declared counted as none

- **Found by** a tester, at 0ec53aa6, with `retest-history-import-after-untracked-loss` and `retest-history-upload-after-untracked-loss`.
- **Symptom.** Bugs 7104 and 7110 remained after the upgrade. An import of segments called all 32 pairs of undeleted blobs `deleted`. Another owner's upload deleted the references of a returned disk, and 8 of 8 blobs got 404.
- **Cause.** Those rules read `LossEpoch`, which d74b435e neither sets nor keeps.
- **Fix.** They read `GetIntactEpoch`, which includes `FirstTrackedEpoch`. A leader that finds a committee without that starts an epoch.
  A repair still counts the marks of failed uploads from before it, but no helper's lack of such a record. Without that second part, 4 of 12 simulated runs abandoned the blob.
- **Tests.** `TestImportAfterAnUnrecordedLossKeepsABlobThatOnlyAnotherOwnerHasDeleted`, `TestDiskThatReturnsAfterAnUnrecordedLossHasNoFailedUpload`. Both scripts pass.
- **Cost.** In every upgraded cluster, an import of bare segments calls most deleted blobs `unknown`. A failed upload whose record first spreads after the upgrade is reported as lost. The upgrade starts one epoch.
- **Not fixable.** A write that followed such a loss under d74b435e has a rank that the lost disks may exceed.
