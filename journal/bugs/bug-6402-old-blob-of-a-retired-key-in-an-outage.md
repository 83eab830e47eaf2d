# Bug 6402: old blobs of a retired writer key were unreadable while more than f shards were down

- **Symptom.** With 5 of 13 shards up, 30 blobs got 503 once the nodes were no longer fresh. All had a record of a retired key. Those of that key that were newer than the tombstone floor stayed readable.
- **Cause.** A tally defers such votes until `f + 1` shards have sent the record, and then counted them one by one. The first raises the tally's record, which supports the others. An old record
  does that only after `f + 1` counted votes, so the last `f` stayed deferred unless `2f + 1` had voted.
- **Fix.** The tally finds all supported votes before it counts any.
- **Tests.** `TestOldRecordOfARetiredKeyCountsAllFPlus1Votes`, and the simulation `TestOldBlobOfARetiredKeyIsReadableFromFPlus1Shards`. One with 4 shards passed without the fix: there one repeated request is enough to count the last vote.
