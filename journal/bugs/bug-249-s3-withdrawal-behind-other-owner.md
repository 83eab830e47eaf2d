# Bug 249: One owner's deletions delayed another owner's withdrawal

- **Found by:** The model tester `range`, with `range-restored-deletions-delay-withdrawal`.
- **Symptom:** After a restore, an owner with 12 access keys deleted 3,000 objects again. Another owner's withdrawn object stayed public by ID
  for 119 s.
- **Cause:** The collector ran one batch per access key, in sequence, and listed the owners with due references only between such passes. A
  batch of those deletions makes 130 certificate requests for each.
- **Fix:** The owners are listed every second, and each gets one goroutine. Four batches run at a time, in FIFO order.
- **Test:** `TestS3WithdrawsAnObjectWhileAnotherOwnersDeletionStalls`.
- **Cost and limits:** Up to four times the concurrent requests of the collector. A withdrawal waits for its own owner's running batch, and
  for one batch per four other owners with a backlog.
