# Bug 257: Behind an idle edge, one faulty gateway of two stopped S3 withdrawals

- **Found by:** The model tester `probe`, with `probe-s3-withdrawal-alternates-gateways`.
- **Symptom:** With one gateway read-only or paused, a withdrawn object was still public by ID after 150 s.
- **Cause:** A reservation lasts for one call (bug 385), and the collector's retry budget is below every `Retry-After` (bug 251). So a deletion
  needed two consecutive successes, which an alternating edge never gives.
- **Fix:** The collector sets the new `client.Config.RetriesWritesImmediately`: one retry outside the budget, and up to three with a reservation.
  The withdrawal took 16 s with a read-only gateway, and 58 s with a paused one, where each failed request takes 20 s.
- **Test:** `TestS3WithdrawsAnObjectWhenEverySecondRequestReachesAReadOnlyGateway`.
- **Cost:** A deletion in a failed partition makes two attempts, which lengthens its batch by one gateway timeout. The script of bug 251 took 26 s.
- **Rejected by reasoning:** Retrying only with a reservation. One key check precedes each of the queue's retries, so every first attempt can reach
  the faulty gateway. A longer budget would have to exceed the stall timeout, and would delay the owner's next batch as long.
