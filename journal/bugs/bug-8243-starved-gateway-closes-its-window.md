# Bug 8243 (fixed): a starved gateway took its own queue for that of the nodes

- **Found by** a developer, in profiles of [bug 509](bug-509-fleet-latency.md).
- **Symptom.** After a pause of 3 s, a gateway with over twice the CPU time that its reads need failed 41 to 53% of them for as long as they were retried blindly. It fetched about 100 blobs a second, and refused the other misses.
- **Cause.** The nodes' replies waited in the poller's ready list behind thousands of requests. So fetches took hundreds of milliseconds, and the admission window closed. Each refused miss came back up to 26 times.
- **Fix.** A request that has waited in its socket first runs the readers of the nodes' connections that have input. The window then no longer sheds load for the cores, so a miss that has waited 520 ms is refused, except for 2 s after a pause.
  This covers plain reads in HTTP/1.1, like [7821](bug-7821-gateway-serves-abandoned-reads.md). [overload.md](../design/overload.md#replies-before-requests) has the figures.
- **Tests.** `TestLateRequestFollowsTheRepliesThatHaveArrived` and `TestLateMissIsRefusedUnlessItFollowsAPause`.
- **Cost.** One more system call for a request that has waited over 10 ms. The backlog of a pause is served rather than refused, so more of its attempts time out. In a plain overload, 0.9% of the attempts had no answer, against none.
