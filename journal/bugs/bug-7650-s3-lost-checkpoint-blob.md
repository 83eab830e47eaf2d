# Bug 7650: S3 did not start while the blob of its checkpoint was lost

- **Found by** a tester, at 0ec53aa6, with `retest-history-runbook`.
- **Symptom.** 3 of 4 disks were gone, and the objects had been uploaded again. After the restart in step 6 of GimbalBlobsLost, every request got 503 until step 7 had deleted the lost blobs.
- **Cause.** The check of the catalog needs a certificate or a read of the checkpoint's blob. A lost blob gives neither.
- **Fix.** That blob's content is the checkpoint's name, so an instance whose check has no result uploads it again. The reference is private, lasts an hour and belongs to the owner `s3:repair`.
- **Rejected.** An upload under the checkpoint's own reference could revive an ended one whose tombstone is dropped. Another reference of the same owner would let a read confirm an outdated catalog.
- **Test.** `TestS3StartsAfterTheBlobOfItsCheckpointIsLost`, in which an outdated copy is still refused. The script gets 200 before step 7.
- **Cost.** One small upload per 10 s while a starting instance has no result. One that fails delays the next check by its retries, about 1 s, or by 5 s for a silent gateway.
- **Not covered.** Only `serve` uploads it. Commands such as `prune` fail until an instance has started.
