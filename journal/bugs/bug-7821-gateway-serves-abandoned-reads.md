# Bug 7821: a starved gateway served reads whose clients had left

- **Found by** tracing a throttled gateway for [bug 509](bug-509-fleet-latency.md).
- **Symptom.** Connections waited 3 to 4 s to be accepted, and were then served, although their clients had closed them. Refusals also came later than the promised second.
- **Cause.** A read's time began with its handler, so the gateway did not see its own queue.
- **Fix.** The kernel tells a request's age. One that is over 1 s old, and whose client has closed its sending side, gets 503. Up to 200 ms of the age count against the deadline. This covers plain reads in HTTP/1.1.
- **Cost.** One more system call per read. A client that closes only its sending side gets 503 if its request has waited that long.
- **Limit.** This does not end a storm of retries: see [overload.md](../design/overload.md#a-starved-gateways-hidden-queue).
- **Tests.** `TestAbandonedReadInTheAcceptQueueIsRefused`, `TestRequestAgeCountsAgainstTheDeadlineUpToItsLimit`.
