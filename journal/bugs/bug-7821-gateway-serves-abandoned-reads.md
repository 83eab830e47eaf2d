# Bug 7821: a starved gateway served reads whose clients had left

- **Found by** tracing a throttled gateway for [bug 509](bug-509-fleet-latency.md).
- **Symptom.** Connections waited 3 to 4 s to be accepted, and were then served, although their clients had closed them. Refusals also came later than the promised second.
- **Cause.** A read's time began with its handler, so the gateway did not see its own queue.
- **Fix.** The kernel tells a request's age. One that is over 1 s old, and whose client has closed its socket, is dropped ([8080](bug-8080-half-closed-client-gets-503.md)). Up to 200 ms of the age count against the deadline. This covers plain reads in HTTP/1.1.
- **Cost.** One more system call per read.
- **Limit.** This does not end a storm of retries: see [overload.md](../design/overload.md#a-starved-gateways-hidden-queue).
- **Tests.** `TestOnlyAnAbandonedReadInTheAcceptQueueIsDropped`, `TestRequestAgeCountsAgainstTheDeadlineUpToItsLimit`.
