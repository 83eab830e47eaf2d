# Test of the last fixes, and a last record of requests

A model tested bugs 8560 and 8580 and the second fixes of 8334 and 8336 on the real programs at 3210f981, on a busy machine. The new scripts are `last-check-*`.

## Found

| Find | Evidence |
|---|---|
| A gateway that also loses large packets to the other gateway stays ready: [8336](../bugs/bug-8336-gateway-without-large-packets-stays-ready.md) | `/readyz` was 200 for all 60 s (two runs). It was 503 after 27 s at 8cb62a6f, and with an intact path between the gateways. |
| A lost trial is never repeated: [8334](../bugs/bug-8334-slow-only-source-is-never-bypassed.md) | After 15 s of congestion, 43 of 181 MB had arrived at 81 s (two runs). The handover took 10 s without the congestion, and 40 s if the source was killed after it. |

## Records

| Run | Result |
|---|---|
| `record-promises`, 240 s, seed 2216968874, 47 faults | 41,309 requests, with one violation: `A20_ended_reference_omitted` |
| Rolling upgrade of 20 processes from d74b435e, with the same load | 32,432 requests, no violation |
| `retest-s3-rolling-upgrade` | 510 cycles of upload, publication, read and deletion, none failed |

The violation preceded all faults. A listing of references that began 5 ms after an expiry, and ended 19 ms after it, still had that reference. That listing omits only what has expired by both
the gateway's clock and its sample of the shards' clocks, which can lag. The documented check of expiry allows 100 ms, so this was not filed as a bug. The run was not repeated.

## Held

- 8560: small and large uploads, a copy and two multipart completions succeeded without client retries after a lost response, after a 428, and with a delay of 40 s before it.
- 8580: pools of 64, 200 and 512 workers had no refusal across a gateway's pause and a stall of 100 ms (one run each).
- 8334: the original case took 10 s, and equal links 101 s, where a copy needs 94 s.

## Edited tests

- `TestExcessReadsSkipTheQueueOnlyWhileCoresAreShort` keeps its three assertions. Its trigger follows `minLateWakeCount`, so no test would notice a much larger constant.
- The new test of 8334 keeps the cases of a punctual source, a known own link, a gain and no gain, and adds the limit of one trial at a time. It drops one assertion with its mechanism:
  a bypass no longer ends when the repairs stop gaining.

## Not tested

A catalog outage between a 428 and its check, a trial that wins before the repairs slow down, and the recovery of bug 6320 with the new count.
