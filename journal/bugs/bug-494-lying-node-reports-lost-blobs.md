# Bug 494: one lying node raised `lost_blob_count`

- **Found by** a model fixer, from a lead. No unchanged node lies, so one of four was a patched build; the other processes were unchanged.
- **Symptom.** `status` reported 1,000 lost blobs, which is the condition of `GimbalBlobsLost`, while the only blob was readable.
- **Cause.** The verdict took the highest count among a partition's owners.
- **Fix.** A partition counts only once more than `f` of its shards have failed. A slot that reports a loss is a failed one, and a lost blob is missing from `2f + 1`.
- **Test.** `TestLossReportsCountOnlyOnceMoreThanFShardsHaveFailed` and the run fail without the fix and pass with it.
- **Cost.** A real loss appears only once more than `f` shards are down or have noticed missing data. Beyond `f` failed shards, a liar can still raise the count. Each node's `lost_blobs` remains its own statement.
- **Rejected.** The count that `f + 1` shards confirm would hide a loss while most owners are down.
