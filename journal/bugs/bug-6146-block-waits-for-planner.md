# Bug 6146: blocks fail while the leader plans a very large rotation

- **Status:** fixed.
- **Found by** [a full reshuffle](../reviews/test-growth.md) of 256 shards and 4,096 partitions, whose planning took about 45 s. A block must act within 10 s.
- **Cause.** `queueRotation` and `startEpoch` planned inside `commitState`, which held `commitSemaphore`. `confirmLeadership` waited 5 s for that semaphore and then returned "it is not the leader",
  and the command stopped retrying after 20 s. Revocations of tokens and issuers took the same path.
- **Fix.** A plan does not depend on the policy, so `runPlanner` releases the semaphore for `commitPolicy`, and copies its changes afterwards. The committee is signed after that, since it must name the latest policy.
  Planning outside the commit and retrying on a conflict was rejected: any block would restart a plan of 45 s. Changes that need an epoch, such as the revocation of a process, still follow the plan.
- **Test.** `TestBlockActsWhileTheLeaderPlansARotation` delays either plan by 45 s of virtual time. Both cases fail if `ChangePolicy` calls `commitState`.
