# Bug 7351: the retry of an unreadable pair indexed bytes that were not durable

- **Found by** a review of the fix of [bug 189](bug-189-salvage-indexes-unsynced-pairs.md), as a lead. A test of the store confirmed it; it was not shown on the programs.
- **Symptom.** An operator replaces an unreadable segment with a copy, and the node indexes its pairs again. A power loss then removes pairs that the node could already have confirmed to their source.
- **Cause.** `rereadPair` verified the pair, but synced neither the file nor `segments/`.
- **Fix.** It syncs both after the verification. If that fails, the pair stays unreadable, and is retried.
- **Test.** `TestRetriedPairOfAReplacedSegmentSurvivesAPowerLoss`.
- **Cost.** Two syncs for each pair that becomes readable again.
