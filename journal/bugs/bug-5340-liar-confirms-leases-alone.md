# Bug 5340: a lying node confirmed leases alone after a rotation

- **Found by** a model tester, who checked the feed's invariant on paper and then reproduced it in the simulation.
- **Symptom.** An edge served a blob over 70 s after its deletion. No honest node's list reached the gateways, and within 25 s a liar lost its
  shard and gained another. At most `f` shards had failed at any time. Whole copies use the same tables, also in 81d8f49.
- **Cause.** A table added up the shards of its latest polls across epochs, so the liar's polls before and after the move made `f + 1`.
- **Fix.** Only the polls of one epoch add up. A round polls all its shards under one committee, so this adds requests only when an epoch starts between a failed poll and its substitute.
- **Test.** `TestFeedCountsNoLiarTwiceAcrossEpochs`.
