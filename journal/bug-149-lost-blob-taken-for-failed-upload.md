# Bug 149: a lost blob was taken for a failed upload

- **Found by** a model, by reasoning, in [an earlier entry](rare-failures.md). Another model reproduced it with `core-lost-blob-taken-for-failed-upload`.
- **Symptom.** Three of four slots moved, five blobs were uploaded, and the new owners lost their segments. All five got 404, `lost_blob_count` was 0, and `at-risk` listed nothing.
- **Cause.** A source learns the records of its successor's uploads without a pair. It stated that its shard had never acknowledged them, and `f + 1` such statements prove a failed upload.
- **Fix.** A source neither marks nor is believed on a generation that began after it lost the slot. For a node without slots, the committee has that epoch. For any other, the current epoch stands in for it.
- **Test.** `TestLostBlobThatWasUploadedDuringAHandoverIsReported`. The script now gets 503 and five reported losses, also with wiped disks.
- **Cost.** None known; no format changes.
- **Open.** The evidence is still false if the generation began before the move, as when a failed upload is repeated during the handover, or if a source that keeps other slots learns the record only in a later epoch.
  It still takes a move of over `f` shards and then a loss of over `2f`. `TestLostBlobWhoseUploadBeganBeforeAHandoverIsReported` is the expected failure.
  In that test, the surviving disks are the same as if the upload had never been repeated, and then the blob must not count as lost.
- **Rejected without a trial.** Ignoring sources: every abandoned blob would be reported as lost after a few rotations. Ignoring them once a node is declared lost has the same effect after one failed disk.
