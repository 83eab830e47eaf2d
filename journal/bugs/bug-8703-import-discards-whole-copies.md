# Bug 8703: an import called a disk deletable that had whole copies of unreadable blobs

- **Found by** a tester, at 8ba071f7, with `final-operator-import-discards-whole-copy`.
- **Symptom.** Six of seven disks were lost. The import of the seventh exited with 0, although it had the whole content of 3 to 5 of 40 blobs, which got 503.
- **Cause.** `copies/` counted as recomputable, which needs `f + 1` shards.
- **Fix.** After the pairs, the import asks the owners about the blob of each copy that matches its ID. Unless the blob is deleted or `f + 1` shards have verified a pair, `--output` extracts the copy, and without that flag the import fails.
- **Rejected.** Encoding the copy and sending its pairs would save the upload, but add a second encoder of pairs to a rare recovery.
- **Test.** `TestImportExtractsTheWholeCopyOfALostBlob`, `TestImportSkipsTheWholeCopyOfADecodableOrDeletedBlob`.
  The script expects the blobs to be readable without an upload. Its variant `final-operator-import-extracts-whole-copy` uploads the extracted files, as the runbook does, and passes.
- **Cost.** Each copy is read and hashed, and at least `f + 1` owners verify their pair of it.
