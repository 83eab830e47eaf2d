# Bug 8244 (fixed): an edge repeated a refused ticket request every second

- **Found by** a review of the code at d74b435e.
- **Symptom.** The blob of a paused download with a signed token is deleted. In the test, the edge then made 1,605 calls for that one response.
- **Cause.** `ticketSchedule.startTimer` repeated `RequestTicket` every second after any error, and each request can ask eight gateways.
- **Fix.** An answer that the token cannot read the blob is final. After other errors the delay doubles, up to 7.5 s.
- **Test.** `TestTicketOfADeletedBlobIsRequestedOnce`. No test covers the backoff.
- **Cost.** A download whose blob was deleted and stored again meanwhile ends a minute after its token expires.
- **Unchanged.** `RequestTicket` still asks another gateway after an error, since that may be the gateway's own. No read waits for it, except behind a gateway of d74b435e, and then only until its own deadline.
