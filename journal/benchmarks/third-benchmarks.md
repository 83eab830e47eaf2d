# Benchmarks before deferral held requests back

These figures are for `9338d52`, before the [new limit on fills](../design/fills.md) and the [fix of `busy-cores`](busy-cores.md). **Bold** values break a limit,
and *italic* ones miss a target.

## Against the first version

`gimbal-lab bench SCENARIO --duration 24s --seed N` for seeds 9431 to 9433, with the two commits alternating on 32 cores. The cluster has 100 nodes and 10 standby at 50 Mbit/s. No read failed.

| Scenario | Measure | `40aec3d` | Now | Target |
|---|---|---|---|---|
| `launch` | Control run's cold p99, ms | 22, 22, 23 | 22, 23, 23 | 38 |
| | Background ratio | 1.40, 1.47, 1.33 | *1.42, 1.42, 1.50* | 1.25 |
| | Cold ratio | 1.33, 1.47, 1.35 | 1.37, 1.46, 1.46 | 1.5 |
| | The same in the first 20 s | 1.31, 1.61, 1.36 | 1.42, 1.60, 1.46 | 2 |
| | Cores | 13.0, 13.5, 12.7 | 11.4, 12.1, 12.0 | |
| `gateways` | p99, ms | 226, 129, 155 | 25, 27, 46† | |
| | Background ratio | 25, 15, 18 | *2.96*, **3.30**, † | 1.25 |
| | Cold ratio in the first 20 s | 26, 16, 19 | **3.14, 4.07**, † | 1.5 |
| | Control p99 with caches, over that without | 0.95, 0.97, 0.96 | 0.95, 0.92, **1.10**† | limit: 1.1 |

† The host withheld CPU time. That raised the control p99 from 8 to 46 ms, so this run's ratios of 1.1 to 1.4 mean nothing.

## Other loads on 100 nodes

`gimbal-lab bench SCENARIO --duration D --seed N` on 32 cores, from seed 9421. No background read failed.

| Scenario | Measure | Result | Target |
|---|---|---|---|
| `noisy-clients`, 130 s | Ratio beside a crawler | *1.60*, 1.28, 1.18 | 1.5 |
| | The worst of absent IDs, expired IDs, tiny ranges and handshakes | 1.27, 1.30, 1.18 | 1.5 |
| | Absent IDs with 40% of the nodes down | *2.19, 2.42, 2.45* | 1.5 |
| | Node CPU of a 404, over that of a cold read | 0.23 to 0.41 | 1 |
| `downloads`, 40 s | Background ratio | *1.68*, 1.32, 1.33 | 1.5 |
| | Late downloads; none was refused | 0, **24**, 0% | limit: 1% |
| | A download's wait at p99, ms | 69, *2,058*, 45 | 1,000 |
| `busy-cores`, 56 s, 150 nodes | Ratio; in the launch's first part | **3.4; 5.3** | 1.5 |
| `viewers`, 60 s | Ratio; nobody was cut off | *1.83* | 1.25 |
| | Refused viewers | *0.25%* | none |
| | Gateway memory, MiB | 716 | limit: 768 |
| | Node bytes per delivered byte | 1.16 | 1.3 |
| `disk`, 60 s, 16 nodes | Ratio during the handover | 1.39 | 1.5 |
| | Idle disk time used by handover | 73% | 70% |

In `disk`, the page cache [serves most reads](../design/disk-scheduler.md#what-the-reads-of-disk-wait-for), so it loads the disk less than intended.

## A quarter of that

`gimbal-lab bench SCENARIO --scale 0.25 --seed N` for seeds 9411 to 9413, each on its own 8-core VM. Runs last 60 s, except `overload` and `noisy-clients`
(as defined; 91 s through the edge). With a quarter of the links, the control runs' cold p99 is about 60 ms.

| Scenario | Measure | Result | Target |
|---|---|---|---|
| `launch-churn` | Cold ratio | 1.53, 1.33, 1.27 | 2 |
| `churn` | Ratio | *1.50, 1.55, 1.43* | 1.35 |
| | Idle capacity used by handover | *66, 66, 47%* | 80% |
| `slow` | Ratio under the worst fault | *1.58, 1.80, 1.47* | 1.25 |
| | Node bytes per byte of whole stripes | 1.06 | 1.1 |
| `overload` | Slowest refusal, ms | 808, 527, 611 | limit: 1,000 |
| | Goodput, of capacity (coalescing lifts it above 100%) | 125, 126, 125% | 90% |
| | Node bytes per good byte, against no retries | 0.77 | 1.1 |
| | Recovery, s | 3, 2, 2 | 5 |
| `outage` | Ratio during repair; no read failed | 1.61, 1.82, 1.45 | 2.5 |
| | Repair bytes per restored byte | 1.21, 1.21, 1.16 | 1.5 |
| `downloads` | Background ratio | *1.55*, 1.40, 1.49 | 1.5 |
| `noisy-clients` | Ratio in the worst phase, with one core per gateway | *2.57, 2.45, 2.68* | 1.5 |
| | The same through the edge | *2.05, 2.05, 2.79* | 1.5 |
| `disk` | Ratio during the handover | 0.96, 1.02, *1.76* | 1.5 |
| | Idle disk time used by handover, which yields the busy cores | *6, 3, 4%* | 70% |

`launch-wide`, `handover-links` and the sweep over 24 seeds were last run [on an earlier build](second-benchmarks.md).

## 1,000 nodes

This section and the next are for an [earlier build](../reviews/commit-hashes.md), `66a0fcc`.

`gimbal-lab bench fleet` on 120 gateway VMs of 8 cores and 125 node VMs of 6. Gimbal serves 80,000 reads/s of 200 KB through a launch
and a rotation, with 5% of the nodes slow and two machines cut off.

| Measure | Seed 9121 | Seed 9122 (void) | Limit | Target |
|---|---|---|---|---|
| Control run's p99, ms | *93* | *87* | | 30 |
| Ratio | *1.73* | *2.05* | 3 | 1.25 |
| The same in the first 20 s | *2.79* | **3.5** | 3 | 1.5 |
| Failed reads | *0.004%* | **0.02%** | 0.01% | none |
| Cores | *364* | *365* | | 160 |
| Gateway memory beyond the cache, MiB | *333* | *323* | | 256 |

The second run is void because the corpus's repair had not ended at its start. The slow control runs flatter both ratios; the
[journal](scale.md#the-fleet-after-the-new-read-path) has what is known of them.

## Against peers

`gimbal-lab peers --seed N` for seeds 9101 to 9103, each on its own 8-core VM with BBR. The latency rows have 16 nodes, 100 Mbit/s links, 72 reads/s
and `--duration 20s`. The CPU rows have uncapped links and `--duration 15s`, and count all processes. The corpus has 400 to 600 MB. Only the last row
has a cache, and only Gimbal encrypts its internal traffic.

| Measure | Gimbal | Peer | Gimbal's share | Target |
|---|---|---|---|---|
| Cold p99, ms | 45, 34, 33 | MinIO: 128, 101, 118 | *35, 33*, 28% | 30% |
| | | Replicated SeaweedFS: 746 or more, and 0.8 to 1.7% fail | under 5% | 50% |
| The same with one node slow and one rebuilding | 40, 40, 38; no errors | MinIO: 42 to 50% fail | 31, *39*, 32% of its steady p99 | 33% |
| Cold reads, CPU s/GB | 3.63, 2.86, 2.60 | Erasure-coded SeaweedFS: 9.75, 7.17, 8.59 | 37, 40, 30% | 40% |
| | | Replicated SeaweedFS: 3.37, 3.29, 3.19 | 108, 87, 82% | |
| Cold 200 KB reads on 100 nodes, CPU ms | 1.27, 1.13, 0.93 | Replicated SeaweedFS: 1.55, 1.94, 1.43 | *82, 58, 65%* | 50% |
| The same at 30% load | 2.12, 1.90, 1.47 | 2.44, 2.83, 2.13 | *87, 67, 69%* | 50% |
| Cached reads, CPU s/GB | 0.29, 0.28, 0.26 | nginx: 0.56, 0.64, 0.67 | 52, 43, 38% | 100% |

The last row depends on BBR, whose [pacing timers](../design/read-cpu.md#pacing-timers) Gimbal avoids on short paths. With cubic, the two are
[about level](../design/http-server.md#cached-reads).
