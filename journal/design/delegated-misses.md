# The first second of a launch on limited gateway links

## Problem

[Bug 508](../bugs/bug-508-launch-on-limited-gateway-links.md) and [bug 522](../bugs/bug-522-edge-launch-on-busy-cores.md).

## Method

A patched lab kept one full-size `gateways-edge` cluster, restarted the gateways for each trial, and recorded the stages of every read, the CPU time of each role and the shapers' queues.
A *slow* read is a background read above 22 ms. The first 20 s have room for 310, or about 170 cold ones. The machine was an otherwise idle VM with 32 threads of an AMD EPYC. Each figure is one trial.

## Where the time went

At baaf5187. The control run without caches had a p99 of 11.7 ms.

| Trial | Slow reads: 0 to 0.3 s | 0.3 to 1 s | 1 to 2 s | p99 afterwards, ms | Busy cores at 0.3 to 1 s |
|---|---|---|---|---|---|
| `gateways` | 293, 286 | 709, 639 | 361, 541 | 14 to 25 | 27 |
| Without the crowd | 18 | 0 | 0 | 10 | 18 |
| Without the rotation and the slow nodes | 290 | 136 | 8 | 12 | 23 |
| Through edges | 131 | 52 | 8 | 16 | 23 |
| Through edges, without the rotation and the slow nodes | 109 | 0 | 2 | 11 | 15 |
| Routed | 108 | 260 | 4 | 12 | 22 |

The generator's lag, admission and the request's way to the gateway were each under 3 ms of a slow read. Slow nodes and the slow gateway added under 50 slow reads. There are three causes:

1. **0 to 0.2 s: the nodes.** The crowd's 300 first fetches and the background's misses exceed the nodes' links, and take 20 cores. A slow read waits 40 to 80 ms for them. Routing and edges have this part too.
2. **0.1 to 1 s: the gateways' links.** Responses and fills take 90% of them, and a slow read waits 120 ms for its fill. The kernel's queue stays under 7 ms, so the wait is in the uplink scheduler, which HTTP responses bypass.
   All owners are then skipped together, and the crowd's fills become fetches at five times the CPU time. Two thirds of the background's fills were misses at their owner, which it only relayed.
3. **0.4 to 2 s: the epoch.** Its index syncs, handshakes and first copies took 12 CPU seconds, and filled the cores. Fetches took 100 to 200 ms with the nodes' links half idle. [The pacer](background-pacing.md) now spreads that work.

## Options

Slow reads of the first second, without the rotation and the slow nodes, on two seeds:

| Variant | Seed 1 | Seed 4 | Nodes' links; gateways' links in the first 3 s, % |
|---|---|---|---|
| Before | 316 | 269 | 64; 70 |
| (H) The hedge delay follows the median of the latest replies | 285 | 270 | 65; 70 |
| (D) Delegation, (M) owners are compared with the median owner, and (P) | 215 | 127 | 47; 67 |
| D, M, P and H | 143 | 80 | 46; 68 |
| D, P and H | 271 | 91 | 57; 65 |
| **D, M and H** (chosen) | 205 | 34 | 43; 75 |
| D, M, P, H and (G) | 100 | 73 | 43; 68 |
| Through edges: before; with H | 145; 109 | 99; 86 | 35; 49 |

- **D** applies only while the owner's uplink is limited, so other clusters keep one hop and caches that add up. Declining the first miss had been tried before, but without the recall it fetches each of the crowd's blobs twice at the worst moment.
  The refusal overtakes the queued fills, so a cold read does not wait for them.
- **P** gave a copy of a popular stripe four times the cache weight. Its effect on the tail is within the noise, and it took 1 to 2 more cores: copies evicted the owners' stripes, which were then fetched again. Not adopted.
- **G** held new fetches back while the latest replies took over 8 ms, and released them one by one. It puts the nodes' backlog on fewer reads, which then take 100 to 180 ms. With the rotation its p99 was 61 ms against 39, since it cannot shorten a shortage of cores. Not adopted.
- **Fills that bypass the uplink scheduler,** with no skipping, moved the queue into the kernel, where every read waits for it several times: 344 slow reads against 193, with all rates at 60%.
- **Wrong guess:** that full links cause the hedges. In virtual time, a burst of 150% of the links causes none. They come from nodes that wait for a core.

## Result

`gimbal-lab bench SCENARIO --duration 20s --set settle=0s` at 5f704172, on the same kind of VM, one run per seed. That build also paces [the epoch's start](epoch-start.md), and the two gains were not separated.
The earlier build was not rerun beside it; it had [4.58](../benchmarks/pacer-target.md) and [3.1 to 3.9](../benchmarks/edge-targets.md). No read failed.

| Scenario, seed | Control; test p99, ms | Ratio | Cold ratio | Steal time, % |
|---|---|---|---|---|
| `gateways`, 59301 | 11.7; 29.1 | 2.50 | 2.60 | 1.4 |
| 59302 | 11.9; 18.4 | 1.55 | 1.60 | 0.1 |
| 59303 | 11.2; 25.3 | 2.26 | 2.35 | 0.1 |
| `gateways-edge`, 59301 | 11.4; 18.8 | 1.64 (first 10 s: 1.87) | 1.89 | 0.2 |
| 59302 | 11.8; 17.0 | 1.45 (first 10 s: 1.43) | 1.61 | 0.1 |

The control's p99 was 9 ms on some earlier VMs, against which the worst run would be 3.2. The slowest 1% of `gateways` now spends 83 to 86% of its time in its fetch or fill, and 7 to 9% before the handler.
What remains is presumably the first cause, which routing shares: only G put that backlog on fewer reads.
