# Bug 5341: the wait for a lease failed a read at an edge

- **Found by** a model tester, in the code and then in the simulation.
- **Symptom.** A remote edge answered 503 although its gateway had the content in time, if the lookup for the lease was not answered.
- **Cause.** The gateway held the reply for half a round trip, up to 100 ms, whatever was left of the read's 0.8 s.
- **Fix.** It waits for at most half of the remaining time. The edge asks again at its next check of the blob.
- **Test.** `TestFeedFailsNoReadByAwaitingALease`.
