# Bug 8120: deleted content stayed on the disks for minutes

- **Found by** a tester of [bug 7790](bug-7790-failed-deletion-erases-a-pair.md), with `test-losses-erasure-delay`. The fix of that bug caused it, so no release has it.
- **Symptom.** After deletions in many partitions, and without a fault, pairs were erased minutes later. For 64 nodes and 4,096 partitions, a pass was computed to take 22 minutes.
- **Cause.** A node confirmed its erasures with one call per partition and peer, and limited those calls to 200 a second.
- **Fix.** It confirms many partitions concurrently, and sends their checks in one call per peer, with up to 1,024 records (`antientropy/check_batching.go`).
  Each check has its own reply and epoch, and the quorum rule is unchanged. A node of d74b435e answers only the first check of a call, and gets the others one by one.
- **Tests.** `TestErasuresOfAllPartitionsAreConfirmedConcurrently` confirms 29 of 1,024 partitions in 10 virtual seconds without the fix.
  `TestChecksOfAllPartitionsShareCalls` and `TestBatchedChecksAreValidatedAndAnsweredByIndex` cover the batches.
- **Cost.** A check waits for the peer's previous call, and up to 200 ms more. So a node sends each upgraded peer at most five calls a second, apart from full ones.
  The calls to a node of d74b435e are sequential, but have no rate limit. A partition that is locked on a peer delays the others in its call.

The table has the time from the last 204 to the last collected pair, on 16 nodes on a busy machine, in one run each. The script samples every 2 s. 64 nodes were not measured.

| Partitions | Deletions | Before | After | After, with 8 nodes of d74b435e |
|---|---|---|---|---|
| 1,024 | 1,500 | 46 s | 2 s | 2 s |
| 4,096 | 3,000 | 147 s | 2 s | Not measured |

| Rejected by reasoning | Why |
|---|---|
| Only remove the rate limit | Each deletion would cost a call between every two owners. |
| Confirm every partition at once | 4,096 partitions and 64 peers would need 262,144 goroutines. A semaphore admits 256 such partitions. |
