# Bug 6146: blocks fail while the leader plans a very large rotation

- **Status:** open.
- **Found by** [a full reshuffle](../reviews/test-growth.md) of 256 shards and 4,096 partitions, whose planning took about 45 s. A block must act within 10 s.
- **Cause.** `queueRotation` and `startEpoch` plan inside `commitState`, which holds `commitSemaphore`. `confirmLeadership` waits 5 s for that semaphore and then returns "it is not the leader",
  and the command stops retrying after 20 s. Other changes of the policy, such as revocations, take the same path.
- **Test.** `TestBlockActsWhileTheLeaderPlansARotation` is an expected failure. It delays one plan by 45 s of virtual time, and the block failed with that error after 20.3 s in each of ten runs.
  With a delay of 2 s it passes. A faster planner alone would not make it pass: the plan must run outside the commit.
