# Bug 348: racing writes got 503 without a fault

- **Found by** the model tester `history`'s checker, `history-promises`, after the fix of bug 201: 13 to 24 of about 55,000 requests per run, which also made `health` `degraded`.
  `TestConcurrentDeletionsUploadsAndExtensionsAllFinish` failed now and then for the same reason: its repeated extension met the same deletion, which an upload had made restart.
- **Cause:** a reservation arrived between a write's lookup and its commit. Some nodes had merged the record, and the others refused it.
- **Fix:**
  - A write that a concurrent one can refuse takes a commit lock on a quorum before it signs (docs/internals/protocol.md). It then gets its certificate, or has sent nothing.
  - A deletion that has seen its own record continues on it after a deletion of all references. It used to fail with the text "the caller has no record of the blob".
  - A record that changes neither visibility nor expiry does not make a later refusal indeterminate.
  - A superseded write that needs a new reservation gets 428 `reservation_overtaken` instead of 503. The Go client repeats it, and reports a later refusal as `ErrIndeterminate`.
- **Test:** `TestRacingWritesOfOneReferenceGetDefiniteAnswers`, `TestExtensionThatADeletionOvertakesIsCertified`, `TestDeletionThatADeletionOfAllReferencesOvertakesGets204`,
  `TestRefusalAfterAnOvertakenRecordIsIndeterminate`. `TestNewGenerationKeepsTheExpiryOfALockedCommit` covers the lock's safety. The flaky test is strict again.
- **Cost:** one more round trip to the nodes for those writes, except a first upload of up to 1 MiB. A deletion waits up to 1 s for the lock of a gateway that has failed. Nodes of 253fbd9 ignore locks.
- **Rejected:** a lock in each gateway misses races between gateways. Delaying the merge of a reservation fails, since index sync delivers it too. Priority for a write that has signed starves deletions.

## Three defects of the lock

`TestConcurrentDeletionsUploadsAndExtensionsAllFinish` still failed 52 of 361 runs. Logging each grant, vote and commit showed why.

| Cause | Fix | Test |
|---|---|---|
| The locked quorum had a shard without its pair, which cannot acknowledge. | The gateway waits about 250 ms for a quorum that holds the pairs. That left 2 failures in 382 runs. | `TestExtensionLocksAQuorumThatHoldsThePairs` |
| An index sync brought the tombstone to a locked node. | The sync waits for the lock, as a commit does. | `TestIndexSyncDoesNotOvertakeALockedCommit` |
| A lock was granted after its commit or release, and blocked later commits until their own locks were useless. | A node remembers finished locks for 1 s. | `TestLockThatArrivesAfterItsCommitDelaysNoDeletion` |

With all three, it passed 753 of 753 runs. The cost is that a failed gateway's lock can delay a page of an index sync by 1 s.

## The remainder has no definite answer

`TestSlowExtensionThatADeletionOvertakesGetsADefiniteAnswer` was its expected failure. Let an extension reach `f + 1` shards, and a read be served beyond the old expiry. Its other messages are delayed.

1. The nodes cannot tell that from a crashed gateway, so D3 requires a deletion to finish within a bounded time.
2. After the deletion, 404 is false, because the read has seen the extension.
3. 200 needs a certificate (R8): `2f + 1` acknowledgements of pairs that the deletion has removed (D12). Writing the record again would undo the deletion (D7).

Ordering the extension before the deletion would make 200 a consistent status. But only `f + 1` shards ever held its record beside a pair, so the others would have to sign for storage
that never happened, against B1 and invariant I2. A write that no read has seen is no easier: the gateway cannot know that, since reads leave no state.

Only an indeterminate answer is left. A longer lock moves the bound, and delays deletions by as much. A locking node that crashes or lies, or a new epoch, also costs the write its quorum of locks.

Another model checked this argument, and found no gap. Nodes could keep the pairs and acknowledge a commit that is in doubt (bug 450) after its deletion. That delays the removal (D12), and also only moves the bound.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure became `TestSlowExtensionThatADeletionOvertakesGets503AndUndoesNothing`.
