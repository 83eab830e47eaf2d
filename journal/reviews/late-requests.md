# Late requests, tickets and early refusals (model-tested)

A test of the fixes of bugs 8243 to 8247 on the real programs at c2655449, on a busy host. The fix of 8337 was only read, and showed no fault.

## Found

- [Bug 8480](../bugs/bug-8480-short-pause-refuses-misses.md): a pause of about half a second refused misses.
- `TestHungDiskFailsOnlyTheBodiesThatNeedIt` catches shared worker slots, but lacks its predecessor's check that an upload outlasts a short stall. `TestBodyInAFileOutlastsAShortDiskStall` restores that.

## What held

| Case | Result |
|---|---|
| Idle, split, reused and pipelined requests with gaps of 700 ms, with and without TLS | No refusal |
| Pauses of 100 to 800 ms with 300 ms between them, after the fix of 8480 | 1 of 13,195 reads failed, against 3 before the fix of 8243 |
| Accepted and refused uploads of 20 MiB with `Connection: close` or `Expect`, with and without TLS | The response arrives, and a close is not delayed |
| Shutdown while a refused body arrives | It takes 30 s, the limit of the discard |
| A build with `-race`, under pauses and the requests above | No report |
| A download through an edge whose gateways or nodes pause for 40 s while its token expires | Complete |
| One address pauses 2,000 or 6,000 reads of distinct blobs | At most 67% of the read memory; another address gets streams and misses |
| `stress-deletion-burst-exhausts-gateway`, `stress-manifest-content-type-exhausts-memory`, `stress-one-address-takes-read-memory` | Pass |
| The fixes' tests, 20 times and with `-race` | Pass |

With `UseNewResponse` raised to 32, `TestCacheHitsAreRefusedBeforeAStreamRunsOutOfMemory` fails 8 of 10 runs, against 5 of 10 before its viewers had several addresses. So it is as strict.

## Confirmed costs and leads

- A download whose blob is deleted while its ticket is requested, and stored again 6 s later, ends a minute after its token expires. A deletion may end it anyway.
- A gateway that runs for 12 ms of every 100 left over a third of 800 reads/s unanswered for 1 s in 4 of 9 runs. Before the fix of 8243 it left 30 to 50% in each of 6. The 0.9% of [overload.md](../design/overload.md#replies-before-requests) had a core of its own.
- At the pacer's lowest rate with two threads, an upload of a whole stripe costs more than the share of bug 8247, so it cannot overtake until the rate has risen. This is from reading.
- Not run: a proxy in front, distant nodes, and a stepped clock. A request's age comes from the kernel's ticks and the monotonic clock.
