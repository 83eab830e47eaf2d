# The read policy

## Problem

The baseline asks 22 random shards and 4 spares. Every read then waits for the longest of its queues, and with 5% of
the nodes slow, the spares fail often enough to set the p99. The targets are a cold p99 of 38 ms on the
standard cluster, and at most 1.25 times that with 5% of the nodes slow.

## Two instruments

The lab runs real processes behind kernel-shaped links, but the standard cluster needs 13 of the 18 cores that were
available, on a machine with other load. So the policy was tuned in a model:

    go test ./internal/download -run Model -v -model.duration 20s -model.fault link -model.seed 11

It runs the real downloader and transport in virtual time against mock nodes: 100 uplinks of 50 Mbit/s at 50% load, two
gateways, 0.5 ms round trip, whole blobs. CPU, disks and TCP cost nothing. Faulty nodes change every 10 s: *link*
divides the rate by ten, and *stop* pauses them for 450 of every 500 ms. Equal runs differ by up to 10% in p99.

The commits "Rank, split and hedge reads" and "Try reported link rates instead of deferring large blobs" hold the
switches and the losing designs named below.

## Each mechanism, in the model

p99 in ms for seeds 11, 12 and 13, which were not used for tuning. Each row removes one mechanism.

| Policy | p50 | Steady | Link | Stop | Requests per read | Sliver bytes per byte |
|---|---|---|---|---|---|---|
| Baseline, with its transport | 25 | 82, 80, 85 | 503, 504, 505 | 97, 89, 94 | 26 | 1.19 |
| **Chosen** | 7 | 31, 23, 26 | 37, 26, 31 | 35, 26, 29 | 52 | 1.004 |
| Ranking drowned by 100 ms of jitter | 18 | 52, 45, 47 | 59, 54, 57 | 54, 48, 50 | 32 | 1.01 |
| No splitting (request cost 16 ms) | 13 | 50, 44, 44 | 52, 46, 47 | 52, 45, 47 | 23 | 1.01 |
| No hedge before 600 ms | 7 | 30, 23, 26 | 38, 27, 30 | 209, 187, 188 | 52 | 1.003 |
| No probes | 7 | 31, 23, 26 | 37, 27, 30 | 35, 27, 29 | 52 | 1.004 |

Ranking and splitting each nearly halve p99. Hedging matters only for stalls, where it is everything. Probes show no
gain here, since 20 s lose only five recovered nodes; without them a node that was once slow is never used again,
which `TestSlowNodeIsAvoidedUntilAProbeFindsItRecovered` covers. The budget was not measured by itself. It held node
bytes to 1.14 per byte when a wrong hedge delay fired on healthy nodes (see [read-cpu.md](read-cpu.md)).

## Parameters

One run each in the model, seed 1.

| Request cost, ms | 0.5 | 1 | **2** | 4 |
|---|---|---|---|---|
| p50 / p99 | 5.9 / 23.1 | 6.1 / 23.1 | 6.8 / 23.8 | 8.4 / 27.0 |
| Requests per read | 66 | 63 | 52 | 33 |

A request costs a node about 150 us of CPU in the lab, so the last 3% of p99 is not worth a quarter more messages. On
the CPU-starved lab machine 4 ms was no better than 2 (below). One cost does not suit both
limits: when processors are saturated, measured rates look like slow links, and splitting then adds messages. So the
nodes report whether their uplink has been full, and the cost is 16 ms unless a quarter of them say so.

- **Stripes requested before the size is known:** 1, 3 and 6 give p50 / p99 of 6.4 / 23.4, 5.9 / 23.1 and 7.6 / 28.7.
  A fixed 3 was wrong for a fleet of 200 KB blobs, which sent 32 to 41 requests per read instead of 22. It is now the
  median of recent blobs, up to 3.
- **Stripe size:** 128, 256 and 512 KiB give 6.8 / 24.2, 6.7 / 24.5 and 8.0 / 27.8. 256 KiB stays: 128 KiB is no faster
  and doubles the parts and the decode set-ups.
- **Hedging earlier** (10 ms and twice the prediction) leaves p99 unchanged (27.6 against 26.8 ms with slow links), lowers
  p99.9 from 45 to 39 ms, and triples the wasted bytes. The lab's scheduling noise would make that far more.
- **The queue that nodes report** for other gateways gains nothing with two gateways or with 20 at 50% load, and 2% of
  p99 and 6% of p50 with 20 at 70%. It stays because it is three lines.

## Variation

Steady p99 in ms and the ratios, in the model. One run each, seed 1; a dash was not run.

| Cluster | Steady | Link | Stop |
|---|---|---|---|
| Standard | 24.5 | 1.20 | 1.18 |
| 1 gateway | 21.4 | 1.16 | - |
| 20 gateways | 31.0 | 1.54 | 1.49 |
| 20% load | 16.8 | 1.28 | 1.30 |
| 70% load | 36.8 | 1.41 | 1.47 |
| 70% load, 20 gateways | 45.5 | 1.89 | - |
| 10 Mbit/s | 112.5 | 1.45 | 1.27 |
| 16 nodes, 100 Mbit/s, 30% load | 33.1 | 1.30 | - |
| 250 nodes, 20 Mbit/s | 63.3 | 1.19 | 1.19 |

All are far below 3, but only the first two rows and the last are within 1.25. With many gateways each must find every slow
node by itself. Two attempts on that failed, alone and together, within a noise of 40 to 46 ms at 20 gateways: taking a
node's reported link rate as a bound on its estimate, and hedging as soon as a node's current rate predicts a late finish.

## In the lab

18 cores of a shared AMD EPYC VM, corpus of 500 to 600 MB unless scaled. Runs are shorter than the scenarios define.

| Run | Result | Target |
|---|---|---|
| `slow`, 40 s, seed 1 | cold p99 40.8 ms in the control run and 44.6 with faults; 1.06 node bytes per byte | 38 ms, 1.25, 1.1 |
| `steady`, 15 s, seeds 21, 22, 23 | cold p99 56, 45, 56 ms: **missed** | 38 ms |
| `launch --scale 0.5`, 30 s, seed 1 | control cold p99 33.8 ms; cold ratio 10.4, and 12.8 in the first 20 s: **missed** | 1.5, 2 |
| The same, 120 s, without a control run | cold p99 54.5 ms, 1.6 times that control; crowd p99 14 ms; no errors; handover 1.45 times line rate | 1.5, 2x |
| `launch` at full size, 30 s, 2 GB corpus | control cold p99 31.2 ms; ratio 21; 16 of 18 cores busy | |
| `peers`, 15 s | p99 46.9 ms steady, 50.3 with one node slow and one rebuilding; no errors | |

In the 120 s launch, p99 is 605 and 235 ms in the first two seconds, and 35 ms in the median second.

Garbage collection is the next thing to fix. With the machine much busier, `steady` gave 176 and 168 ms (seeds 1 and 2),
185 and 193 with a request cost of 4 ms, and 90 and 83 with `GOGC=400` in every process, run alternately. The gateways'
peak memory then rose from 150 MiB to 1.2 GiB or more, so that is no default. Whether the gain comes from the gateways or
from the nodes is not known.

The first runs had a p99 of 220 to 720 ms whatever the policy. Wrong guesses: BBR's pacing (Cubic was no better), the
number of requests, and the number of threads. p99 by second showed one bad second, and `perf` by quarter-second showed
why: all nodes had started together, so all ran their periodic index comparison at the same instant. Those rounds
are now jittered, and the bad second is gone. The rest of the distance to the model is probably CPU: p50 is 13 ms
instead of 7, with the cores 70% busy.

## Each mechanism, on real processes

`gimbal-lab bench slow --scale 0.25 --duration 40s`, seeds 11, 12 and 13, with the variants in turn on one 8-core VM per seed.

| Policy | Control cold p99, ms | With slow nodes, ms | Ratio |
|---|---|---|---|
| **Chosen** | 81, 65, 68 | 94, 73, 71 | 1.16, 1.12, 1.05 |
| No hedge before 600 ms | 84, 69, 71 | 199, 213, 209 | 2.38, 3.08, 2.96 |
| No ranking by queue or rate | 114, 89, 94 | 133, 104, 114 | 1.17, 1.17, 1.21 |
| No splitting | 120, 101, 108 | 129, 105, 105 | 1.08, 1.04, 0.97 |
| Hedging at 2.5 response times instead of 5 | 82, 72, 71 | 89, 76, 74 | 1.08, 1.05, 1.05 |

The last row changes nothing in milliseconds. Stripe sizes, with `steady --scale 0.25 --duration 20s` on the same seeds:

| Stripe | p50, ms | p99, ms | Node bytes per byte |
|---|---|---|---|
| 128 KiB | 16.3, 15.9, 16.7 | 85, 70, 73 | 1.10, 1.11, 1.11 |
| **256 KiB** | 16.0, 14.8, 15.6 | 80, 68, 65 | 1.13, 1.14, 1.13 |
| 512 KiB | 17.3, 16.5, 17.5 | 86, 69, 71 | 1.18, 1.21, 1.19 |
| 1 MiB | 22.7, 24.3, 24.1 | 97, 91, 105 | 1.29, 1.34, 1.31 |

## Bursts that look like fast links

In the peer comparison (16 nodes, 100 Mbit/s), p99 was 47 ms. One FIFO server with the rate of all links, given the same arrivals,
needs 25 ms. A trace of every request of the 3 to 4 MB reads showed why: some nodes sent 470 KB of a read and others none.

- The shaper passes 4 ms of data at once, so a node that had lately sent only short replies was estimated at up to 40 MB/s on a link of
  12. The model has no token bucket, which is why the same bound had gained nothing there. A rate now counts as at most the link rate that
  the node reports, or the median report if that is higher. So a recovered node is not held to its former rate.
- The first round of requests was charged for three stripes, though it covers up to seven. The second round did not see the difference.

`gimbal-lab peers --work steady --set corpus.size_mb=400`, 25 s, seeds 1 and 2. The variants of a group ran at the same time on one 8-core VM.
*Excess* is the median time above that FIFO server's, for reads of 2.5 to 4.2 MB.

| Group | Variant | p50, ms | p99, ms | Excess, ms |
|---|---|---|---|---|
| 1 | Corrected charge | 9.8, 9.9 | 43, 54 | 18, 21 |
| | Bounded rate | 7.5, 7.7 | 37, 52 | 10, 11 |
| | Both | 7.6, 7.5 | 37, 51 | 10, 10 |
| 2 | Neither | 9.6, 9.3 | 47, 54 | 19, 21 |
| | **Both** | 7.1, 6.9 | 44, 47 | 9, 10 |
| | Both, with sets of two stripes instead of four | 6.9, 6.3 | 52, 45 | 9, 9 |

The corrected charge adds nothing measurable to the bound at these rates. It stays because the estimate is otherwise wrong, by more on faster links. Smaller sets took a fifth more CPU time in
seed 1. The complete comparison with seed 1 went from 47 to 37 ms, and from 52 to 40 ms with a slow and a rebuilding node.

Before and after, with `--scale 0.25 --duration 24s`, alternately. The runs of `launch` and `churn`, and the last of `slow`, also [change BBR to Reno](read-cpu.md#pacing-timers).

| Scenario | Control cold p99, ms | With faults, ms |
|---|---|---|
| `slow` | 69, 61, 67 to 63, 61, 64 | 74, 68, 76 to 81, 67, 76 |
| `launch` | 51, 56, 50 to 48, 43, 45 | 68, 60, 85 to 61, 58, 64 |
| `churn` | 68, 61, 78 to 65, 61, 80 | 85, 79, 112 to 87, 75, 110 |

A node needs 3 to 5 s of light load to lower its inferred rate after its link has been capped, and attracts too many requests until then. Lowering
it from the intervals with an unbroken backlog alone was about 2 s faster, but left estimates of 7 to 12 MB/s, and p99 was 44 and 78 ms against 43 and 56. That was not committed.

## The first two seconds of a launch

This section's conclusion was wrong; [launch.md](../benchmarks/launch.md) has what worked.

**`launch` missed its ratios in the first 20 s**, the limit of 3 included. When the crowd arrives, nothing of it is
cached: it needs 100% of the uplinks, decaying in 0.8 s as two gateways each fetch 300 blobs. Background reads, headers
and slow links leave about half of the capacity, so a backlog of 0.1 to 0.15 s builds up and lasts 1 to 1.5 s. That is 5%
or more of a 20 s window, so the backlog is the p99. The model, with no CPU cost and no handover, gives 155 ms against a steady
19 (`-model.load 0.32 -model.crowd 1 -model.fault link`).

A gateway cannot tell the crowd's first read of a blob from any other cold read, so the only lever left is to put
the delay on few reads. Giving large blobs a lower priority does that, but not enough:

| Priority | Launch p99 | Launch p99.9 | Steady p99 at 50% load |
|---|---|---|---|
| **By start time** | 155 | 212 | 24 |
| 50 ms later per stripe, after the first three stripes | 225 | 493 | 32 |
| The same, after the first stripe | 142 | 481 | 30 |
| 100 ms later per stripe, only for blobs above 6 stripes | 105 | 715 | not run |

The best is still 5.6 times the steady p99, and it triples the worst delays, so reads stay in order of start time.
Preferring blobs that the gateway has seen before was not built: it would suit a benchmark's small corpus, but among
40 million blobs nearly every cold read is new. What does remove the backlog is outside the policy: warming the caches
before a launch, or a crowd that takes a few seconds to arrive.

## A cap on the hedge delay

The delay could reach 600 ms, which left no time for the hedge ([finding 8](check.md#what-it-found)). It is now at most 250 ms, except in overload, where
a refusal is allowed and a hedge takes capacity from other reads. The cap applies only on slow links or busy cores, so its cost was measured with
`launch-1000 --scale 0.1 --duration 30s` for seeds 431 to 433, both builds at once on ten cores each.

| | `d278404` | `1e658ad`, with the cap |
|---|---|---|
| Control run's cold p99, ms | 191, 160, 175 | 191, 156, 169 |
| Test run's background p99, ms | 270, 217, 235 | 314, 245, 238 |
| Hedged requests, % | 0.11, 0.15, 0.30 | 0.23, 0.20, 0.25 |

No read failed. The test run's p99 was higher with every seed, by 1 to 16%. Each rests on about ten reads, so that may or may not be the cap's cost.
