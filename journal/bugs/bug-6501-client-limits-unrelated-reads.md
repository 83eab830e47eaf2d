# Bug 6501: the Go client limited reads that had no reason to time out

- **Symptom.** On a healthy cluster 300 ms away, a program cancelled 100 reads after 150 ms, and then started 1,000 without a deadline. Their median was 2.5 s instead of 0.4 s.
  Without retries, 983 failed with `overloaded`. A batch whose short deadline passed had the same effect on reads with a long one or none.
- **Cause.** The [limit](../design/overload.md#the-client) took every cancellation for a timeout, and then applied to all reads of the client.
- **Fix.** Only a passed deadline counts, and the limit applies only to reads whose timeout is below twice the mean of those that expired. The same programs then had no failure, and a median of 0.3 to 0.4 s.
  The commands and `gimbal-s3` set no deadline on a read, so they are never limited.
- **Wrong guess.** Comparing a deadline with the mean wait of the expired attempts. Retries shorten that, so new reads escaped the limit, and the goodput at twice the capacity fell to 63%.
- **Cost.** A program that times out by cancelling gets no limit.
- **What remains.** The client cannot tell an outage from its own saturation. Right after one, 1,000 reads at once with the same 2 s timeout and a round trip of 300 ms lose about 590, or 984 without retries.
- **Tests.** `TestAbandonedBatchDelaysNoUnrelatedRead`. `TestSlowConsumersAndStuckReadsDoNotFillTheLimit` now gives its reads a deadline, so that they are still limited.
