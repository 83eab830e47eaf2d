# The baseline

The baseline is commit `9bd7350`, "Mark the baseline". It asks random shards plus a few spares and decodes from the first
`k`. It has no ranking, traffic priorities, cache or admission. These runs show that the three problems that Gimbal exists for
really happen without those. No run had a wrong answer, and `outage` lost no blob.

## The marked commit

`gimbal-lab bench launch --duration 30s` on the standard cluster and an idle 32-core AMD EPYC VM, seeds 201, 202 and 203,
alternately with `bb1e57b`, which has all four mechanisms.

| | `9bd7350` | `bb1e57b` |
|---|---|---|
| Control run's cold p99, ms | 143, 108, 135 | 33.8, 30.0, 32.8 |
| Failed reads in the test run, % | 99.1, 98.8, 99.1 | 0, 0, 0 |
| Attempts per read | 21.4, 21.3, 21.4 | 1, 1, 1 |
| Background ratio | infinite | 7.9, 10.7, 6.7 |
| Generator lag at p99, ms | 74, 10.3, 12.2 (all void) | 1.6, 1.6, 1.4 |

The remaining sections were measured at `1656bd2`, the first commit that serves a whole cluster. It has the same read policy,
but its index comparisons are not yet jittered, which probably accounts for part of its higher control p99.

## `launch` on the standard cluster

`gimbal-lab bench launch --duration 40s --seed 101`, once, on 18 cores of a busy 32-core AMD EPYC VM.

| | Control run | Test run |
|---|---|---|
| Background p50 / p99 | 40 / 252 ms | infinite |
| Cold p99 (target: 38 ms) | 245 ms | infinite |
| Failed reads | 0 | 99.8% |
| Attempts per read | | 22.9 |
| Node bytes per delivered byte | 1.34 | 262 |
| Cores of gateways / nodes | 6.4 / 8.0 | 3.3 / 11.1 |
| Handover (line rate: 32.5 s) | | unfinished after 40 s |

The ratio is infinite. Without a cache the crowd alone needs more than all the uplinks. The test run is void, with a
generator lag of 50 ms at p99, which is nothing beside the 6 s after which a read fails.

## Every scenario at a quarter of the size

`gimbal-lab bench SCENARIO --scale 0.25 --duration 60s` (`overload`: 45 s), seeds 101, 102 and 103, each run on its own
8-core VM. That is 25 nodes and 3 standby. The standard size did not fit on those machines.

| Scenario | Control cold p99, ms | Background ratio | Failed reads, % | Attempts per read | Node bytes per byte | Void runs |
|---|---|---|---|---|---|---|
| `launch` | 178, 213, 163 | infinite | 98.3, 98.4, 98.3 | 23.9 | 40, 41, 37 | 3 |
| `churn` | 173, 222, 169 | infinite | 99.0, 99.4, 99.4 | 24.1 to 24.3 | 171, 378, 246 | 2 |
| `launch-churn` | 207, 293, 195 | infinite | 98.7, 99.0, 98.9 | 24.1 to 24.2 | 49, 71, 62 | 2 |
| `slow` | 168, 211, 166 | 1.12, 1.04, 1.12 | 0 | 1 | 1.29, 1.30, 1.30 | 0 |
| `overload` | 160, 213, 166 | infinite | 97.8, 97.8, 98.0 | 25.2 to 25.3 | 32, 31, 33 | 3 |
| `outage` | 109, 121, 106 | 4.49, 4.19, 5.27 | 0 | 1 | 1.87, 1.83, 1.89 | 0 |

## Slow tails

Wrong guess: that `slow` would fail. It passes, with 1.45, 1.21 and 1.08 during slow links, because the spares cover
the 2 or 3 shards of one slow node in 25, and because the control run is already four to six times slower than the
target. Random choice is its own slow tail: every read waits for the longest of its queues.

One more slow node is too many for the spares. With only slow links, no retries, 25 s, once each:

| Slow nodes of 25 | Control p99 | Test p99 | Ratio |
|---|---|---|---|
| 2 | 173 ms | 506 ms | 2.9 |
| 3 | 166 ms | 548 ms | 3.3 |

## Repair starves reads

In `outage` reads are only 35% of capacity and nothing is retried, yet p99 rises from about 110 ms to 511, 516 and
559 ms while the wiped nodes are rebuilt (47 to 50 s; 1.13 to 1.15 bytes received per byte restored). Symbol repair
also took the nodes from 1.2 to 5.0 of the 8 cores, so part of that may be CPU and not links.

`churn` with retries off (one attempt, 10 s timeout, 25 s, once) takes the median from 40 ms to 2.8 s, and 45% of
reads fail. Handover moves only 189 of the 1,250 Mbit/s. Read traffic grows from 818 to 988 Mbit/s while less than half as
much is delivered, so the reads that it delays go on to delay each other.

## Retries amplify

- `churn` fails 45% of its reads without retries and 99% with them. Its handovers then take up to 26 to 37 s, against
  about 3 s at line rate.
- In `overload`, node bytes per good byte are 2.4 to 2.8 times those of the run without retries. That run collapses too:
  it delivers 91 to 100 Mbit/s, because nodes work on reads that then time out.
- The collapse outlasts its cause. In the 15 s after demand drops back to half of capacity, all reads of seed 101 still
  fail, and no seed recovers before the run ends.

## Alternately with `00c4fd0`

`--scale 0.25 --duration 60s --set settle=20s` (`overload`: 45 s), seeds 401, 402 and 403, each scenario on one 8-core VM.

| Scenario | Measure | `9bd7350` | `00c4fd0` |
|---|---|---|---|
| `churn` | Background ratio | infinite; one run void | 1.52, 1.30, 1.47 |
| `launch-churn` | Cold ratio | infinite; all void | 1.09, 1.63, 1.21 |
| `slow` | Control cold p99, ms; worst ratio | 203, 185, 205; 1.30, 1.15, 1.15 | 76, 64, 73; 1.18, 1.20, 1.09 |
| `overload` | Goodput, %; recovery, s | 4, 4, 4; never; all void | 127, 126, 125; 2, 2, **10** |
| `outage` | Ratio during repair | infinite, 5.7, 4.9 | 1.69, 1.85, 1.87 |
