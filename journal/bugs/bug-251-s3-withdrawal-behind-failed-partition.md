# Bug 251: Deletions in a failed partition stopped the withdrawals in healthy ones

- **Found by:** The model tester `connector`, with `connector-s3-withdrawal-behind-failed-partition`.
- **Symptom:** After 100 deletions in failed partitions, 20 withdrawn objects in healthy partitions were still public by ID after 150 s.
- **Cause:** Each failing deletion held one of 16 workers for the client's retry budget of 30 s. A batch tried about 32 references, and the next
  one began with the same, because `UPDATE ... RETURNING` does not keep the order of its subquery.
- **Fix:** The collector's client no longer retries a refusal; the queue does, after 5 s. A deletion stops counting against the concurrency limit
  after 500 ms. Each priority has its own query, and failed deletions follow the untried ones of their priority, in at most half of the rest of a batch.
- **Test:** `TestS3WithdrawsAnObjectWhileOtherDeletionsOfItsOwnerFail`.
- **Cost:** A slow cluster can get up to 256 concurrent deletions per batch instead of 16. `public_deletions.priority` has the new values 2 and 3.
- **Rejected:** Ordering every failed deletion last. One transient failure would put a withdrawal behind its owner's backlog, which was bug 231.
