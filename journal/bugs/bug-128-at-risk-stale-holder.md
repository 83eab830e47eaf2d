# `at-risk` omitted blobs that a holder had missed

- **Found by:** model tester `store`, `rotation` and `history`.
- **Symptom:** It listed 0 of 20 blobs on 32 shards.
- **Cause:** A synced holder was assumed to have every blob that it did not list.
- **Fix:** That is assumed only if all index digests are equal. Otherwise all holders list everything, and the merged index excludes deleted blobs.
- **Test:** `TestSurveyHandlesAHolderThatMissedAWriteAndADeletion`.
- **Cost and limits:** Full listings while indexes differ or a node runs an earlier release.
