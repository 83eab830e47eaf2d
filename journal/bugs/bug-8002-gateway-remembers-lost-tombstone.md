# Bug 8002: a gateway refused a blob that was saved after a loss

- **Found by** a tester of [bug 7112](bug-7112-record-ahead-of-its-era.md), with `test-losses-writes-across-declarations`.
- **Symptom.** A gateway deletes a reference whose rank is ahead of its era. All disks are declared lost, and the blob is uploaded again.
  That gateway answers its reads with 503 until 60 s after the deletion. It did so in 5 of 5 runs.
- **Cause.** A gateway remembers its recent tombstones, and ignored every record of a lower rank.
- **Fix.** It puts the committee's losses before the ranks, and keeps a later tombstone beside a higher one from an earlier epoch.
- **Test.** `TestGatewayServesAnUploadAfterALossBesideItsEarlierDeletion`.
- **Cost.** None for a blob without a recent deletion.
