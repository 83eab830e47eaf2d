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

## Open: a commit that reaches at most `f` shards in time

`TestExtensionThatReachesOneNodeInTimeDoesNotReviveAReference` is its expected failure. With four shards, compare two runs after the expiry.

1. Only A got the commit. B, C and D answer a read with "absent", so it gets 404, as D3 requires while A is slow. Then C stops.
2. A, B and C got it, and it was certified. Then C stops, and B's disk is rolled back unnoticed.

A, B and D have the same indexes in both. D9 forbids serving the blob in run 1, and D2 forbids 404 in run 2. A 503 in run 1 breaks D3, since only C has failed.
B and D could remember their answers, but they would give the same ones in run 2, to a read that did not get 404.

So the 404 itself would have to be written to a quorum before it is sent. That is not impossible, but makes reads of absent blobs into signed, durable writes, which a read-only gateway cannot make. It was not attempted.
