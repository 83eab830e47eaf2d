# Bug 6082: a slow multipart response of an edge did not outlive its token

- **Symptom.** A client read 31 ranges of a private blob of 250 KB from an edge, at 1.3 KB/s over HTTP/1.1, with a token of 3 s. The response was reset after 184,000 of 220,661 bytes. A gateway completed it.
- **Cause.** To save a timer, a blob of one stripe got no ticket, on the assumption that it takes one write. A multipart response takes one per range, and a pipelined one first waits for its predecessor.
- **Fix.** Such a response starts the timer before its first wait for the client. One that never waits still has none.
- **Test.** `TestResponseOfOneStripeGetsATicketIfItWaitsForItsClient`.
