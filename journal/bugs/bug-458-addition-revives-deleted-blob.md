# Bug 458: a delayed addition of a reference revived a deleted blob

- **Found by** the model tester `commit`, with `commit-add-reference-revives-deleted`. A gateway paused for 3 s during one owner's `POST /references`, while another owner deleted the only reference.
  4 of 97 blobs got 404 and then 200.
- **Cause:** only the lookup checked that the caller could read the blob, and the commit lock covers only the new reference.
- **Fix:** an addition whose lookup is older than 1 s repeats it instead of signing. It does so once, since it could otherwise never finish on a slow network.
- **Test:** `TestAdditionDelayedBeforeItsSignatureDoesNotReviveADeletedBlob`.
- **Cost:** an addition that takes more than 1 s to reach its signature starts again once.

## A deletion after the last lookup

- **Fix:** as in [bug 450](bug-450-extension-revives-expired.md), the lock and the commit name the readable record. A node on which the caller can no longer read the blob grants no lock and refuses an unlocked commit.
  Under a lock, it delays the answer "absent".
- **Test:** `TestAdditionDelayedAfterItsSignatureDoesNotReviveADeletedBlob`, `TestReadWaitsForALockedCommitWhoseBasisHasEnded`.
  `TestNewReferenceOutlivesTheLastDeletion` required 201 for an addition that reached no node until after the deletion, which is this bug. Its addition now reaches one node in time; its assertions are unchanged.
- **Cost:** that of bug 450.

## A commit that reaches at most `f` shards in time

The fix, its cost and the remainder are those of bug 450, with the deletion in place of the expiry.

- **Tests:** `TestAdditionThatReachesOneNodeInTimeDoesNotReviveADeletedBlob`, `TestCommitOnASilentNodePrevents404`.
- **Fixed in format 3:** `TestAdditionOnASilentNodeRevivesNothingAfterTheOthersRestart` was its expected failure, and is now an ordinary test.

A [model review](../reviews/unavoidable-bugs.md) found that [write intents](../design/write-intents.md) end both. The deleted reference itself never returns, since its tombstone has the higher rank. The blob returns under the added one.
