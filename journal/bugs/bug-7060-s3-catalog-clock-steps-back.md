# Bug 7060: After the catalog's clock stepped back, an earlier write undid a later one

- **Found by:** A review of d74b435e, and a tester with `clients-s3-slow-catalog-clock-misorders-writes`.
- **Symptom:** After a failover to a replica whose clock was 60 s behind, a slow public upload replaced a later private object. A write that overlapped nothing got 503.
- **Cause:** Below the last committed sequence, each instance counted up by itself. Only the new write's date was capped at the slow clock.
- **Fix:** The catalog stores an offset, which the first arrival after the step raises. A request that spans a step, as the instance's monotonic clock shows, gets 503, since no commit
  needs to have revealed it. Both dates have the same cap. A counter in the database was rejected: it needs a replicated commit for each arrival.
- **Test:** `TestInstancesOrderWritesAfterTheClockHasSteppedBack`, `TestWriteIsRefusedIfTheClockStepsBackDuringIt`.
- **Cost and limit:** Writes in progress at a step are retried. The offset never shrinks, so deletion markers are kept longer by it. A step below 10 ms and 0.2% of a request's duration is not seen.
