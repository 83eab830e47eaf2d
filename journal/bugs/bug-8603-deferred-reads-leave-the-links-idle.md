# Bug 8603: deferred reads left the links idle

- **Found by** a tester, at 611c7015, with `go test -short ./...` on a fresh clone.
- **Symptom.** `TestBacklogOfLargeReadsDoesNotDelayASmallOne` failed 6 of 549 runs: its slowest read took over 400 ms of virtual time, for a backlog of 300 ms. d74b435e failed none of 276.
- **Cause.** Since the fix of bug 5740, a deferred fetch checks again after a random time of up to 2 ms for each deferred fetch.
- **Fix.** That is 1 ms. The test is unchanged.
- **Cost.** Twice as many checks in a short backlog, and a weaker preference for the newest fetch.

| Interval | Runs | Slowest read, ms: median; p90; maximum |
|---|---|---|
| 2 ms | 73 | 377; 388; 399 |
| 2 ms, and at most 60, 40 or 25 ms in all | 75 to 79 each | 375, 373, 368; 390, 386, 379; 402, 396, 386 |
| **1 ms** | 110 | 364; 375; 386 |
| 0.5 ms, which is furthest from the measured design | 110 | 357; 367; 373 |

`launch --duration 20s --skip-control` at full size, alternating, with seeds 43001 to 43003, had a p99 of 47, 27 and 28 ms before, and 40, 28 and 27 after. One script ran beside the first three runs. `busy-cores` was not compared.
