# Bug 188: one lying node decided what `at-risk` printed

- **Found by** the model tester `chronicle`, with `chronicle-at-risk-trusts-one-node`. The lying node was a mock, built from `gimbal-lab node`.
- **Symptom.** The command printed a blob that never existed. With 3 of 10 shards up it omitted 4 of 4 unreadable blobs, for which one node claimed every shard.
- **Cause.** The survey took each holding's shards as sent, and kept a candidate that had no verified record.
- **Fix.** A holding counts only for the slots of its sender. A blob that the holders of at most `f` shards list needs a verified live record. If the owners have none, the survey
  reads the listers' own indexes, so that a blob that only a source knows still appears. A lister that then sends no valid index counts as empty, with the usual warning.
- **Test.** `TestSurveyIgnoresShardsOutsideAHoldersSlots` and `TestSurveyOmitsABlobThatOneHolderListsWithoutARecord` fail without the fix and pass with it.
  `TestSurveyListsABlobWhoseRecordOnlyASourceHas` guards against omissions. The script passes.
- **Cost.** A partition with such a blob costs one merge of its indexes and a second count.
- **Remainder.** No pair is read, so a node can claim its own shards of a blob that it lacks or will not serve, and can claim a synced index. The command then omits a blob that is at risk, or counts too many shards.
  `TestSurveyListsABlobWhoseShardAHolderOnlyClaims`, with a mock node, was the expected failure.
- **Why no fix.** Only reading every pair would test the claim, which takes as long as a scrub of the cluster, and the node could still refuse the next reader.
  Subtracting `f` from each count would list blobs that are not at risk. Neither was built. The error is at most the lying nodes' shards, so a `--below` that is higher by `f` includes the blob.

## How it ended

A [model review](../reviews/unavoidable-bugs.md) found that the argument does not cover the claim of a synced index. One lying node, alone in reach, made the command print nothing and exit with 0.

- **Fix:** a partition counts as listed only if `f + 1` shards answer with a synced index. Otherwise the command prints what it has found, and fails.
- **Test:** `TestSurveyListsAnUnreadableBlobOrFailsBesideALyingHolder`. Three checks of real processes with one shard of four now expect the same lines and that failure.
- **Rejected:** requiring `2f + 1`, which would also cover missed writes. The command would fail in every outage of writes, which is when it is used.

A node's claim of its own shards is in [the limits](../../docs/limits.md), and its expected failure is deleted.
