# Bug 6301: a lying node made `at-risk` list a deleted blob

- **Symptom.** One holder listed a blob whose tombstone had been dropped, and sent its signed record. `gimbal at-risk` reported that blob with one shard.
- **Cause.** The survey merged the indexes without the listing's rule for old records.
- **Fix.** It removes the old records whose key `f + 1` synced shards lack, as `gimbal list` does.
- **Test.** `TestSurveyOmitsADroppedRecordThatOneHolderReplays`.
