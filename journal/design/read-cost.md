# The cost of a read

## Problem

`gateways` spent 3.9 ms of CPU time on a read, against a target of 2 and a floor of 0.2, and its steady p99 had risen from 9 to 11.5 ms. The fleet took 155 cores, against a target of 130.

## Method

Six cores of a shared VM, with up to 22% of steal time, so the scenarios were scaled down. A *pair* is two labs with the same seed, at the same time on the same cores. Pairs of equal cost agree within 2% in CPU time, where consecutive runs differ by 10%.
A p99 is given only with its steal time, or from a pair. **Nothing here ran at full size.**

## Where the time goes

`perf record -g` of `gateways` at ae6c52f4, in percent of all gateways and nodes. Steady is 40 nodes (5.6 ms a read), and the launch is 25 (2.95 ms). Samples are assigned by their stacks, so a wake-up or a small call's transport counts with the reads.

| Purpose | Steady | Launch |
|---|---|---|
| Slivers: the gateways' requests, replies, decoding and hashes | 23.7 | 18.1 |
| The nodes' handlers and transport, nearly all for slivers | 28.9 | 25.7 |
| Schedulers, monitor threads and stack growth: gateways; nodes | 10.0; 7.9 | 11.7; 7.4 |
| Fills, delegations and recalls, at both ends | 10.8 | 13.0 |
| HTTP and the cache, which is all of a hit | 5.4 | 11.5 |
| Uploads, which are 0.5% of the background | 3.6 | 2.8 |
| Index sync and handover | 1.9 | 2.7 |
| Scrubbing | 1.9 | 1.5 |
| Garbage collection | 1.3 | 1.3 |
| Handshakes | 1.2 | 0.8 |
| Metrics | 0.7 | 0.5 |
| Heartbeats | 0.5 | 0.7 |
| Lookups, leases and revocations | 0.4 | 0.6 |
| Probes; policy renewals | 0.2; 0.1 | 0.1; under 0.1 |
| Whole copies, which these links are too slow for | 0 | 0 |
| Rest | 1.5 | 1.6 |

On the [full fleet](../benchmarks/fleet-breakdown.md#the-fourth-table) 93% of the fetches are copies instead. A node spends 35% of its time on sending them, in writes of 2 ms.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| **A copy is one write,** which slivers overtake | pairs, 200 KB at 160 Mbit/s: ms a read | 2.51, 2.56 | 1.98, 1.98 |
| | their copies, % of the fetches; p99, ms | 83, 80; 23, 24 | 91, 91; 22, 20 |
| | `fleet --scale 0.02` on 30 nodes with its launch, in turn: ms a read | 2.17, 2.21 | 2.10, 2.00 |
| | pairs of its prototype, sizes around 200 KB (sigma 0.7): ms a read | 4.30, 3.99 | 3.96, 3.74 |
| | their median; p99, ms | 6.0, 4.5; 22.2, 15.1 | **6.6, 5.4; 23.4, 15.6** |
| **A sliver's request is written by the fetch** if its connection is idle | one pair, with every request inline: gateway; all, ms a read | 2.73; 5.64 | 2.47; 5.32 |
| | pairs, as committed and with the other changes since 8a09fbe5: gateway | 3.26, 3.12 | 3.15, 2.95 |
| | `gateways --scale 0.2`, in turn: ms a read | 3.33, 3.24 | 3.09, 3.19 |
| [The kernel's round trip decides on copies](../bugs/bug-7840-gateway-never-starts-to-read-copies.md) | in virtual time only | | |
| [Less garbage](../bugs/bug-7841-gateway-garbage-grows-with-the-cluster.md) | by arithmetic only | | |

About half of the single write's gain is that fewer fetches fall back to slivers. It costs the overtaking on the copy's own connection, so `TestLaterSliverOvertakesACopyOnALimitedLink` now runs at 96 Mbit/s, where copies are still divided.
Requests on busy connections keep their writer goroutine, since [inline writes lose at saturation](whole-copies.md#what-each-step-gained). That case was not timed again.

### Without a gain

| Variant | Result, in pairs |
|---|---|
| One write, with slivers waiting for its backlog, [as tried before](read-cpu-fleet.md#in-the-lab) | With mixed sizes, 3% less CPU time and a p99 of 19.5 ms against 16.3. |
| One write at 100 Mbit/s | Gateways took 2.10 ms against 1.45, presumably since the shaper splits 64 KiB into single segments. Hence the minimum of 120 Mbit/s. |
| Two writes per copy | 14 to 18% less CPU time, but a p99 of 150 to 180 ms in two of three runs, against 60 to 86. Unexplained. |
| `SO_RCVLOWAT`, to wake the gateway once per copy | 2.43 ms against 2.44. |
| A gateway with 4 threads instead of 32; with 1 instead of 6 | 6%; 25% less of its CPU time. One thread has four times the p99. |

## Why the steady p99 rose

Uploads. 32 nodes and 3 gateways without caches, one run each, with under 2% of steal time:

| Uploads | 81d8f49 | ae6c52f4 | The same without sending copies |
|---|---|---|---|
| None | 11.8 ms | 12.1 | |
| 0.5% | 14.2 | 15.9 | |
| 1%, two seeds | | 17.7, 19.0 | 16.2, 17.2 |
| 2% | 24.8 | 33.5 | |

Since 8c81b0b4 a small upload also sends its whole copy on a slow link. That is 32 ms of one node's downlink, and the [stale credit rate](../bugs/bug-7800-stale-credit-rate-fills-downlink.md) presumably let it arrive at once.
Not sending the copy costs 5 to 10% more CPU time, since its holder then decodes it. Whether the fix of 7800 restores the old p99 could not be resolved beside 10 to 20% of steal time.

**Wrong guess:** that the read path itself had become slower. In a pair, 81d8f49 and ae6c52f4 took 5.57 and 5.66 ms, with the same profile.

The fixes of losses and leaks cost a read nothing measurable either: in pairs, d74b435e took 5.80 and 5.88 ms, and 8a09fbe5 5.83 and 5.90. In turn, `gateways --scale 0.2` had a launch p99 of 95 and 113 ms
with d74b435e, and 87 and 73 with 8a09fbe5, at 1 to 8% of steal time.

## When a fill pays

Whenever the nodes' links are limited, so the rule stays. The launch's background p99 in ms, and CPU ms a read; one run each, with the steal time in parentheses:

| Scenario, scale | With fills | Without |
|---|---|---|
| `gateways`, 0.2 | 197; 4.1 (3%) | 18% failed; 5.2 (15%) |
| `launch`, 0.2 | 72; 7.3 (1%) | 158; 9.1 (10%) |
| `launch-wide`, 0.2 | 93; 9.5 (2%) | 12% failed; 18.7 (4%) |
| `fleet`, 0.02, with 4 gateways | 50; 2.4 (1%) | 169; 2.2 (1%) |

The full fleet agrees. Without delegation, `gateways` had 257 ms and 4.2 ms, and its nodes sent 12% more.

## What stands in the way

- **`gateways` cannot reach 2 ms by local changes.** A fetch of slivers is 22 messages each way and about 5 ms, a fifth of the launch's reads need one, and the handover comes on top. Kernel network work and wake-ups are about half of
  that fetch, and the rest is spread over dozens of functions. Only fewer messages would halve it, and a copy takes 32 ms on these links. [Bug 508](../bugs/bug-508-launch-on-limited-gateway-links.md) stays open.
- **On the fleet,** a tenth of the fetches still take the slivers, mostly because their holder has a queue. A second copy would remove most of those, for a sixth more storage.
