# Bug 5920 (fixed): an edge waited longest for its slowest gateway

- **Found by** a review after bug 6060, which was the same mistake in the Go client.
- **Symptom.** With one of four gateways answering every call after 1.2 s, 60 of 1,500 reads failed in virtual time, and 25 more took over 100 ms.
- **Cause.** A read checked its attempt once per 1.5 round trips of that gateway. Late probes raised the estimate beyond the read's deadline, so nothing was hedged.
- **Fix.** The interval is at most that of a healthy substitute. No read fails or takes 100 ms, and about 20 take two intervals.
- **Test.** `TestEdgeAvoidsAGatewayThatAnswersEverythingLate`
