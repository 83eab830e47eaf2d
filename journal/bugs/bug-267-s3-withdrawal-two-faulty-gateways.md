# Bug 267: Two faulty gateways of three stopped withdrawals

- **Found by:** The model tester `replay`, with `replay-s3-withdrawal-two-faulty-gateways`.
- **Symptom:** Behind an idle edge, a withdrawn object was public by ID after 150 s.
- **Cause:** Each batch sent one key check and two DELETEs, so the round robin repeated exactly.
- **Fix:** The first failed deletion of a batch is also retried in the background, for 5 minutes and with its reservation. The script took 20 s with
  read-only gateways, and 98 s with paused ones.
- **Test:** `TestS3WithdrawsAnObjectWhenTwoOfThreeGatewaysAreReadOnly`.
- **Cost and limits:** One more deletion in progress per owner, which follows `Retry-After`.
- **Rejected by reasoning:** More immediate retries, which would multiply the requests and the duration of every batch with a failed partition.
