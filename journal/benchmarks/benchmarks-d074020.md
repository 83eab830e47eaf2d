# Benchmarks of d074020

These figures are for `d074020` with default settings and the full layout, unless they name another commit; `40aec3d` is the first version.
**Bold** values break a limit, and *italic* ones miss a target. [The fourth benchmarks](fourth-benchmarks.md) replace them.

## Against the first version

`gimbal-lab bench SCENARIO --duration 24s --set settle=0s --seed N` for seeds 9501 to 9503, with the two commits alternating on 32 cores. The cluster has 100 nodes and 10 standby at 50 Mbit/s.
No read failed outside the void run. The runs end before the handover does.

| Scenario | Measure | `40aec3d` | `d074020` | Target |
|---|---|---|---|---|
| `launch` | Control run's cold p99, ms | 27†, 21, 21 | 25†, 23, 21 | 38 |
| | Background ratio | 1.69†, 1.33, 1.37 | *1.50†, 1.47, 1.43* | 1.25 |
| | Cold ratio | 1.61†, 1.36, 1.36 | *1.55†, 1.55*, 1.37 | 1.5 |
| | The same in the first 20 s | 1.69†, 1.42, 1.40 | 1.61†, 1.58, 1.42 | 2 |
| | Cores | 14.1†, 11.4, 11.9 | 11.9†, 9.3, 9.8 | |
| `gateways` | p99, ms | void, 161, 222 | 20, 19, 25 | |
| | Background ratio | void, 20, 28 | *2.33, 2.26, 2.81* | 1.25 |
| | The same in the first 20 s | void, 23, 31 | *2.42, 2.33*, **3.08** | 1.5 |
| | Cold ratio in the first 20 s | void, 23, 28 | *2.38, 2.38*, **3.54** | 1.5 |
| | p99.9 ratio | void, 34, 37 | *3.2, 3.0, 5.4* | 2 |
| | Control p99 with caches, over that without | void, 0.92, 0.91 | 0.93, 0.94, 0.97 | limit: 1.1 |

† The host withheld 5 to 10% of the CPU time. The [journal](../design/fills.md#where-the-time-goes) shows what limits `gateways`.

## Other loads on one machine

`gimbal-lab bench SCENARIO --seed N` on 32 cores, from seed 9501. No background read failed outside the void run.

| Scenario | Measure | Result | Target |
|---|---|---|---|
| `noisy-clients` | Ratio in the worst phase, while the host withheld CPU time (26 and 10% in the valid runs) | void, **6.0, 4.49** | 1.5 |
| | Two more seeds on a quiet host; the worst phase has 40% of the nodes down | **3.08**, *2.79* | 1.5 |
| `downloads`, 40 s | Background ratio; no download was late or refused | 1.43, 1.43, 1.28 | 1.5 |
| | The same in the first 20 s | 1.42, 1.52, 1.35 | 2 |
| | A download's wait at p99, ms | 52, 47, 46 | 1,000 |
| `busy-cores`, its first 40 s | Ratio | 1.46, 1.37, *1.55* | 1.5 |
| | Cold ratio in the launch's first 20 s | 1.69, 1.64, 2.60 | limit: 3 |
| `viewers` | Ratio; nobody was cut off or refused | *1.49*, 1.24 | 1.25 |
| | Gateway memory beyond the cache, MiB | 729, 755 | limit: 768 |
| | Node bytes per delivered byte | 1.11, 1.12 | 1.3 |
| `launch-1000` at half load, 30 s | Ratio; in the first 20 s | 1.37; 1.47 | limit: 3 |

## A quarter of that

`gimbal-lab bench SCENARIO --scale 0.25 --set settle=0s --seed N` for seeds 9511 to 9513, on 8-core VMs. Runs last 60 s, except `slow` (48 s), and `overload` and `handover-links`
(as defined). Separate runs with the default `settle` showed that every handover of `churn` ends.

| Scenario | Measure | Result | Target |
|---|---|---|---|
| `launch-churn` | Cold ratio | 1.39, 1.47, 1.39 | 2 |
| `churn` | Ratio | 1.30, 1.32, *1.42* | 1.35 |
| | Idle capacity used by handover | *73, 71, 68%* | 80% |
| `slow` | Ratio under the worst fault | *1.39, 1.26, 1.28* | 1.25 |
| | Node bytes per byte of whole stripes | 1.06 | 1.1 |
| `overload` | Slowest refusal, ms | 527, 849, 527 | limit: 1,000 |
| | Goodput, of capacity | 125, 128, 125% | 90% |
| | Node bytes per good byte, against no retries | 0.77, 0.76, 0.78 | 1.1 |
| | Recovery, s | 3, 2, 3 | 5 |
| `outage` | Ratio during repair; no read failed | 1.40, 1.56, 1.68 | 2.5 |
| | Repair bytes per restored byte | 1.20, 1.22, 1.22 | 1.5 |
| `handover-links` | Time, over that at line rate | 1.27, 1.25, 1.19 | 1.3 |

`noisy-clients` [broke its limit](../design/flows.md#unused-seeds) on one of three seeds at this size, on a slightly earlier commit.

## Against peers

`gimbal-lab peers --seed N` for seeds 9511 to 9513, each on its own 8-core VM. The latency rows have 16 nodes, 100 Mbit/s links, 72 reads/s
and `--duration 20s`. The CPU rows have uncapped links and `--duration 15s`, and count all processes. The corpus has 200 to 500 MB. Only the last row
has a cache, and only Gimbal encrypts its internal traffic.

| Measure | Gimbal | Peer | Gimbal's share | Target |
|---|---|---|---|---|
| Cold p99, ms | 33, 34, 37 | MinIO: 90, 121, 139 | *37*, 28, 26% | 30% |
| | | Replicated SeaweedFS: 792 or more, and 0.4 to 1.2% fail | under 5% | 50% |
| The same with one node slow and one rebuilding | 37, 38, 40; no errors | MinIO: 44 to 50% fail | *41*, 31, 29% of its steady p99 | 33% |
| Cold reads, CPU s/GB | 3.14, 3.17, 3.15 | Erasure-coded SeaweedFS: 6.93, 9.26, 8.65 | *45*, 34, 36% | 40% |
| | | Replicated SeaweedFS: 2.81, 2.74, 3.05 | 112, 116, 103% | |
| Cold 200 KB reads on 100 nodes, CPU ms | 0.75, 0.80, 1.14 | Replicated SeaweedFS: 1.37, 1.56, 1.58 | *55, 51, 72%* | 50% |
| The same at 30% load | 1.10, 1.43, 1.82 | 2.02, 2.31, 2.52 | *54, 62, 72%* | 50% |
| Cached reads with cubic, CPU s/GB | 0.198, 0.235, 0.275 | nginx: 0.207, 0.239, 0.244 | 96, 98, *113%* | 100% |

The other rows use BBR. With it, cached reads [cost half of nginx's](third-benchmarks.md#against-peers), because Gimbal avoids its pacing timers on short paths.

## One 2 GB blob

`curl` and `gimbal up --cache-bytes 0` on tmpfs and 32 cores, three times.

| Measure | Result | Target |
|---|---|---|
| First read, GB/s | 1.26, 1.40, *0.98* | 1 |
| Write, MB/s | *228, 236, 230* | 250 |
| Added gateway memory, MiB | 200, 195, 195 | 256 |

## Signed reads

`go run ./scripts/signed-reads`, with Ed25519, on an edge of 4 cores that is 80 ms from its gateway; three rounds on a [busy machine](../design/signed-tokens.md), after `4efcbbb8`. The target is 1.2 times a public read.

| Cached read, CPU µs | Public | Token seen before | A token's first use |
|---|---|---|---|
| 200 KB | 76, 77, 74 | 78, 77, 77 | *125, 121, 125* |
| 1 KB | 43, 47, 80 | 49, 50, 92 | *89, 90, 156* |

## Sites

`go run ./scripts/signed-reads -short -rounds 9`, on an edge of 4 cores of a [busy machine](../design/sites.md); means, with the range of the rounds' ratios. The target is 1.2.

| Cached read through a signed site, over a public one by ID | 10,000 known tokens in turn | A token per connection (`-tokens 16`) |
|---|---|---|
| 200 KB (public: 55 to 61 µs of CPU) | 1.16 (1.00 to 1.27); in other runs up to *1.23* | 1.10 (0.96 to 1.18) |
| 1 KB (33 to 36 µs) | 1.19 (1.03 to 1.28); in other runs *1.28 to 1.31* | 1.17 (1.04 to 1.45) |

The commands, with files of 10 KB on average, beside `gimbal up` on 10 cores and in memory. Each file is one write to 64 shards, which takes the cluster 10 to 22 ms of CPU time.

| Seconds | `site put` | With one new file | `site get` | Repeated | `site delete` |
|---|---|---|---|---|---|
| 10 files, 3 runs | 0.07 to 0.09 | 0.08 to 0.10 | 0.03 to 0.04 | 0.02 | 0.07 to 0.10 |
| 20,000 files, 1 run | 36 | 116 | 5.6 | 0.3 | 82 |
