# Bug 149: a lost blob was taken for a failed upload

- **Found by** a model, by reasoning, in [an earlier entry](../design/rare-failures.md). Another model reproduced it with `core-lost-blob-taken-for-failed-upload`.
- **Symptom.** Three of four slots moved, five blobs were uploaded, and the new owners lost their segments. All five got 404, `lost_blob_count` was 0, and `at-risk` listed nothing.
- **Cause.** A source learns the records of its successor's uploads without a pair. It stated that its shard had never acknowledged them, and `f + 1` such statements prove a failed upload.
- **Fix.** A source neither marks nor is believed on a generation that began after it lost the slot. For a node without slots, the committee has that epoch. For any other, the current epoch stands in for it.
- **Test.** `TestLostBlobThatWasUploadedDuringAHandoverIsReported`. The script now gets 503 and five reported losses, also with wiped disks.
- **Cost.** None known; no format changes.
- **Second fix.** Five more schedules gave 404 in the simulation. Each has a test in `failed_upload_test.go` that failed before.

  | False evidence | Fix |
  |---|---|
  | The marks of a failed attempt outlived the next generation | A new live record unmarks the shards that would not have seen its write |
  | The slots moved during the transfer, and the record named the lookup's epoch | The record names the epoch of its signature |
  | A returning owner learned the record in its first sync | An unaccepted owner marks nothing itself |
  | A source that keeps other slots learned the record an epoch later | It remembers in which epoch it last lost a slot of the partition |
  | The new owners certified the failed record unchanged | Every 10 s, a source unmarks the shards whose owner holds the pair |

  This costs one more index read per new record, and those queries. No format changes.
- **Remainder.** A source's evidence is false until it hears from the new owners, so a loss within about 10 s of the upload, or while the sources are cut off, can still go unreported.
  Their disks are then the same as if the upload had failed. Only a write that waits for the sources could prevent that, and it would fail while one is down.
  `TestBlobThatIsLostJustAfterAnUnchangedCertificationIsReported` was the expected failure.
- **A suspicion that was not confirmed.** An upload that fails during a handover is not reported as lost, although its sources give no evidence. Its pairs are collected only after a sync with
  `2f + 1` accepted owners that lack the record, and `f + 1` of those survive to mark it. `TestUploadThatFailsDuringAHandoverIsNotReportedAsLost` passes with either fix.
- **Rejected without a trial.** Ignoring sources: every abandoned blob would be reported as lost after a few rotations. Ignoring them once a node is declared lost has the same effect after one failed disk.
- **Tried later.** Not counting a source's evidence in `countEvidence`. The expected failure remained, and two tests of failed uploads during a handover failed too.
- **Why no fix is left.** After the loss, the surviving disks and messages can be identical for a certified upload and for a failed one. One must be reported as lost, and the other must not (O33), so no rule on the readers' side is right for both.
  The write would have to reach a source before its certificate. That breaks D3 while the source is down, to improve the report of a fault that is far beyond `f`.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure is deleted.
