# Bug 264: A restore undoes queued deletions and withdrawals (open)

- **Found by:** The model tester `catalog`, with `catalog-restore-drops-queued-withdrawal`.
- **Symptom:** Objects that were deleted or withdrawn within 15 s before a restore stayed public by ID.
- **Cause:** Until it is due, a deletion exists only in the catalog. The manual compared `--deletion-delay` with the backup's age instead of the
  deletion's.
- **Fix:** None. Only the manual is corrected, so the script still fails. The restored objects are consistent, and repeating the request removes them.
- **Test:** `TestS3RestoreKeepsAQueuedWithdrawal`, expected to fail.
- **Cost and limits:** Recording each deletion in the cluster at once was rejected by reasoning: it would keep a restore from undoing a mistaken one,
  which is the purpose of a long delay.
  It would also make each deletion need a writable cluster. It was not tried.
