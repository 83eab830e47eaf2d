# Bug 450: a delayed extension revived an expired reference

- **Found by** the model tester `race`, with `race-extension-revives-expired`. A gateway paused between the lookup and the commit, and revived 8 of 8 blobs that had got 404.
- **Cause:** only the first lookup checked that the reference was live.
- **Fix:** a write that needs a live record converts that record's remaining life, by the nodes' clocks, to a deadline on its monotonic clock. After it, the write repeats the lookup instead of signing.
- **Test:** `TestDelayedWriteDoesNotReviveAnExpiredReference`. The script shows 0 of 8.

## A commit that arrives late

- **Fix:** the lock and the commit name the record that they extend. A node refuses the commit once that has expired, unless it granted the lock in time, and it does not call the blob absent under such a lock.
- **Test:** `TestCommitThatArrivesAfterTheExpiryDoesNotReviveAReference`, `TestReadWaitsForALockedCommitWhoseBasisHasEnded`.
- **Cost:** such an extension gets 503 after 10 s. A failed gateway's lock can turn a 404 into 503 for up to 1 s. The fields are optional, and nodes of 253fbd9 ignore them.
- **Rejected:** leaving a partly merged record to the index sync, which took over 10 s in 1 of 10 runs. The gateway drops the condition after the first acknowledgement instead.

## A commit that reaches at most `f` shards in time

- **Cause:** the other nodes forgot the lock after 1 s, and answered "absent". An index sync then spread the record.
- **Fix:** the gateway signs only after `2f + 1` shards got the lock while the basis was live, so every quorum for a 404 includes an honest one. Such a node remembers the commit as in doubt.
  Before it answers "absent", it asks all owners, as in the termination protocol of two-phase commit. It merges the record if one has it, and abstains while one is silent or may still accept it.
  This signs nothing, so it also covers read-only gateways, and the 404 of an extension or a certificate request.
- **Tests:** `TestExtensionThatReachesOneNodeInTimeDoesNotReviveAReference`, `TestCommitOnASilentNodePrevents404`, `TestCommitInDoubtDelays404OnlyUntilItIsResolved`, `TestExtensionThatSignsNothingIsNotInDoubt`.
  `TestLeaseOfAFailedExtensionEndsWithTheReference` needs a record that stays on one node, so it now blocks this request as it blocks the index sync.
- **A failed first version** asked only after its own lock had ended, and again if another's had not. `TestAdditionDelayedAfterItsSignatureDoesNotReviveADeletedBlob` once missed the read's deadline.
  A node now asks after 250 ms, and each owner answers when its lock ends. The test passed 600 of 600 runs.
- **Cost:** an exception to D3. If a write fails between its lock and its commit, and an owner is silent or runs 253fbd9, that blob gets 503 instead of 404 for up to 10 minutes.

Without a write by the reader, that cost cannot be avoided. With four shards, let A be silent, and B, C and D have only the lock. They cannot tell whether A has the record. If they answer 404
and A returns with it, they must ignore it. But once C stops, A, B and D look the same as after a certificate from A, B and C and a rollback of B, where D2 forbids that.

**Rejected, by reasoning:** the reader commits a tombstone before its 404. A read-only gateway cannot. If that commit fails partway, the extension can be served and then vanish. And with
wrong clocks on the nodes, a read would delete a saved blob, which the controller's clock prevents today.

## A lock without a recorded doubt

- **Found by** a model fixer, by reading. Shown by tests of one node, not on real processes.
- **Causes:** `acquireCommitLock` recorded the doubt after it had checked the basis, so a node that stalled between the two answered "absent" and still voted for the lock.
  And a node with 65,536 commits in doubt granted further locks without recording them.
- **Fix:** it checks the basis again after recording. At the limit, it removes commits whose records have arrived from a sample of 16 blobs, and refuses the lock if there is none.
- **Rejected:** recording first, and removing the doubt if the basis has ended. A repeated request for the lock could remove a doubt on which an earlier vote relies.
- **Tests:** `TestNodeThatStallsInALockGrantsNoneAfterAnsweringAbsent`, `TestNodeAtTheInDoubtLimitGrantsOnlyARecordedLock`.
- **Cost:** a second check of the index per lock. Extensions and additions get 503 while the owners of more than `f` shards are at the limit.

## The doubt is forgotten while the record is hidden

`TestExtensionOnASilentNodeRevivesNothingAfterTheOthersRestart` was its expected failure. Every holder of the record stays silent for 10 minutes, or until `2f + 1` shards have restarted or moved,
and then returns. A holder that lies has the same effect at once. A durable doubt without a timeout would leave the liar, and refuse the 404 for as long as a dead node is not declared lost.
A complete fix needs an abort record that a quorum of nodes signs, which is a new format. It was not built.

- A node cannot simply refuse a record that arrives after its basis has ended. A node that missed a certified extension gets it in the same way, and records carry no certificate.
- The abort must be durable, follow each handover, and make the index sync drop the record. Nodes of 253fbd9 would go on spreading it, so it needs an activation like that of format 2.
- A mistake in it discards a certified extension, and so loses a blob. The bug only revives a write that its owner requested.
- The 503 beside a silent node would remain, by the argument above.

## A design without an abort record

A [model review](../reviews/unavoidable-bugs.md) confirmed the 503 beside a silent node, which is now in [the limits](../../docs/limits.md). But the revival needs no record that nodes sign, and no sync that drops one.

1. The lock carries an *intent*: a gateway-signed record with the reference, its rank and its least new expiry. Owners make it durable before they vote, and syncs and handovers carry it like a reservation.
   The record that it announces, or a higher one, replaces it.
2. A node with an intent whose precondition has ended abstains from "absent". There is no timeout, and no question to the other owners. The gateway signs only after `2f + 1` shards have stored the intent in time,
   so every quorum for a 404 has an honest one. A liar or a silent holder therefore cannot reveal the record after a 404.
3. A gateway with a writer key that meets such abstentions reserves the next generation, and commits the highest record of that quorum in it, or a tombstone if there is none. That is the existing second phase, so it keeps
   every certified extension, and no clock can make it delete a blob. A hidden record is then below it for good.

This would replace `node/in_doubt.go` and `MethodGetCommitOutcome`. It costs each extension and addition a synced write. A read-only gateway answers 503 until a writing one has resolved the intent.

A model check refuted steps 1 and 3: a node with the higher record answers "absent" while the hidden one can still be served.

## Fixed in format 3

[Write intents](../design/write-intents.md) has the corrected rules, which were built. `TestExtensionOnASilentNodeRevivesNothingAfterTheOthersRestart` is an ordinary test. The query of the other owners is gone.
