# Bug 3012: A stream was reset before its timeout

- **Found by:** The model tester `audit`, with `audit-stream-reset-before-timeout`. 253fbd9 has it too.
- **Symptom:** All nodes were paused for 7 s, and four of four downloads were reset after 5.7 s. With refused connections that took 3.2 s. The manual says 10 s.
- **Cause:** A fetch gives up when its lookup does, after 3 s, and the response took any failed fetch as final. So did a later slice of the edge.
- **Fix:** Both repeat the fetch of one stripe every second until the stream's deadline. A slice that fails at once is redirected to that timeout, as one that times out already was.
- **Tests:** `TestStreamRepeatsFailedFetchesUntilItsTimeout` and `TestContinuationInAnOutageIsRedirected` fail without the fix. The script passes with both faults.
- **Cost:** In a longer outage, or on a gateway that is cut off, the reset comes after 10 s, so a client resumes elsewhere that much later. Each stream makes up to ten more fetches.
- **Rejected:** Repeating the wait with a new deadline, which would let a stream be silent for up to 20 s.
