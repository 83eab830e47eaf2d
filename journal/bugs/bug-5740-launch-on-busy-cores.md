# Bug 5740: a launch on busy cores breaks the limit of 3 again

- **Status:** open. [An ablation](../design/epoch-start.md) puts most of it on the start of the epoch, not on the pacer. The ratios were then 4.27 and 3.20.
  The deferral also [added requests on full cores](../benchmarks/busy-cores.md#fewer-requests-in-a-backlog). Without those, one full run had 1.87, and one of six shortened trials was at about the limit.
- **Found by** `gimbal-lab bench busy-cores --duration 20s --seed 5743`, whose notice is 3 s. Each row is one run on a quiet 32-core VM, without the uncached control run.

  | Version | p99 and control, ms | Ratio; cold ratio | Handover in the launch's first second, MB/s |
  |---|---|---|---|
  | `2c4fb63c` | 54.5, 22.7 | 2.40; 2.55 | 32 |
  | `e7a3f549` | 89.6, 23.9 | **3.76; 4.15** | 67 |
  | The same with a standby node's target of 1 ms | 71.3, 22.5 | **3.17; 3.87** | 2 |

- **Cause.** In part, a node that had served no read took the pacer's highest target. That case is removed, at the price of a slow start of about 8 s.
  The rest is not isolated. [With the defined notice](../benchmarks/pacer-target.md) the limit is exceeded too, also with a stricter target.
- **Tests.** `TestBacklogDefersNoSmallReadAndAddsNoRequests`, `TestStandbyNodeYieldsTheBusyCoresOfItsSources`, `TestLaunchOnBusyCoresKeepsItsLatency`.

**At `0416ac3d`,** `busy-cores --set duration=40s` kept the limit on three seeds, with 2.07, 1.97 and 2.31 in the launch's 20 s. The bug stays open, since one of six shorter trials was at the limit and the heartbeats have changed since. See [the fourth benchmarks](../benchmarks/fourth-benchmarks.md).
