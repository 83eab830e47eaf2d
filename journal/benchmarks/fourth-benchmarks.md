# The fourth benchmarks

All figures are for `0416ac3d`, with `gimbal-lab bench SCENARIO --set cluster.layout=lean --seed N` for seeds 29801 to 29803, in that order. No run was repeated.
[The previous tables](benchmarks-d074020.md) used the full layout.

## The main job

Each run was alone on a 32-core AMD EPYC VM, with `--set settle=0s`. No read failed in the runs below. The third seed of `gateways-routed` gave no report: its host was starved of CPU time, and it was killed after 420 s, where 137 are usual.
`launch` alternated with 81d8f49, which has only the full layout; the lab of `0416ac3d` drove both.

| Scenario | p99 without caches; with them; in the test, ms | Ratio | Cold ratio | Crowd ratio | Cores | Steal time, % |
|---|---|---|---|---|---|---|
| `launch --duration 24s` | 31.5, 26.6, 28.5; 22.7, 20.5, 20.1; 31.5, 31.2, 27.7 | 1.39, 1.52, 1.37 | 1.37, 1.52, 1.32 | 0.70, 0.88, 0.60 | 10.0, 9.3, 9.3 | 0.1 or less |
| Its first 20 s | 33.1, 32.8, 27.1 in the test | 1.45, 1.58, 1.31 | 1.42, 1.61, 1.31 | | | |
| The same at 81d8f49 | 31.5, 26.9, 28.2; 22.7, 22.2, 22.7; 29.7, 33.1, 27.1 | 1.31, 1.49, 1.20 | 1.27, 1.60, 1.20 | 0.65, 0.87, 0.55 | 10.3, 10.4, 10.0 | 0.1 or less |
| Its first 20 s | 30.3, 37.0, 26.3 in the test | 1.32, 1.64, 1.18 | 1.30, 1.73, 1.17 | | | |
| `gateways --duration 20s` | 11.8, 11.4, 11.9; 12.2, 10.9, 12.0; 26.9, 23.4, 24.6 | 2.28, 2.15, 2.07 | 2.45, 2.19, 2.31 | 0.96, 1.06, 1.08 | 17.8, 17.0, 17.4 | 1.0, 2.0, 1.6 |
| `gateways-routed --duration 20s` | 11.9, 11.7; 10.5, 10.4; 12.6, 12.5 | 1.20, 1.20 | 1.21, 1.21 | 0.48, 0.45 | 13.3, 12.6 | 0.1 |
| `gateways-edge --edge --duration 20s` | 12.0, 11.3, 11.9; 11.9, 11.4, 12.0; 22.0, 17.5, 16.7 | 1.85, 1.55, 1.40 | 1.99, 1.95, 1.63 | 0.74, 0.61, 0.54 | 18.8, 17.5, 17.1 | 6.5, 0.1, 0.0 |
| Its healthy half | 22.5, 22.2, 19.5 in the test | 1.87, 1.99, 1.64 | | | | |
| Its half with a slow gateway | 21.6, 13.9, 14.4 in the test | 1.85, 1.23, 1.23 | | | | |
| `busy-cores --set duration=40s` | 36.6, 28.8, 28.8; 26.3, 22.2, 22.5; 41.2, 33.1, 37.7 | 1.56, 1.49, 1.68 | 1.61, 1.56, 1.76 | | 11.8, 10.9, 11.5 | 2.1, 0.0, 0.0 |
| Its notice | 28.8, 22.2, 25.3 in the test | 1.04, 1.04, 1.12 | | | | |
| Its launch | 51.8, 45.1, 51.3 in the test | 2.07, 1.97, 2.31 | 2.19, 2.09, 2.38 | | | |

`launch` has not gained on 81d8f49: the p99 is the same within the spread of the seeds, and the ratio is higher in all three, in two of them because the control run is faster.
In `gateways`, the p99.9 ratio is 2.9, 2.8 and 2.8 (target: 2), and the control p99 with caches is 1.04, 0.95 and 1.01 times that without (limit: 1.1).

## Where the time goes

Mean milliseconds of the background reads of seed 29801, unless a row names another. *Client* includes the generator's lag, and *nodes* is the wait for nodes or for another gateway.

| Scenario | Reads | Total | Client | Gateway and edge | Nodes | Body | Sources of the slowest 1% |
|---|---|---|---|---|---|---|---|
| `launch` | Control, middle half | 5.1 | 1.1 | 0.1 | 3.5 | 0.4 | |
| | Control, slowest 1% | 27.0 | 1.3 | 0.4 | 24.1 | 1.3 | |
| | Test, middle half | 7.5 | 0.9 | 0.1 | 6.1 | 0.3 | |
| | Test, slowest 1% | 52.5 | 1.1 | 0.4 | 49.9 | 1.1 | Fills 32% (44 ms), nodes 23% (37), hedged 20% (36) |
| | The same, 29802 | 94.5 | 1.3 | 0.2 | 91.8 | 1.1 | Deferred 34% (160 ms), nodes 30% (38), fills 27% (92) |
| | The same, 29803 | 37.9 | 1.2 | 0.3 | 35.4 | 1.0 | Fills 46% (42 ms), nodes 32% (32), hedged 16% (33) |
| `gateways` | Control, middle half | 3.5 | 0.9 | 0.1 | 2.4 | 0.1 | |
| | Control, slowest 1% | 13.7 | 1.3 | 0.1 | 12.1 | 0.1 | |
| | Test, middle half | 5.1 | 0.8 | 0.1 | 4.0 | 0.2 | |
| | Test, slowest 1% | 33.4 | 2.1 | 0.2 | 30.7 | 0.5 | Hedged 55% (34 ms), fills 25% (34), nodes 18% (32) |
| `gateways-routed` | Test, middle half | 2.6 | 0.8 | 0.1 | 1.5 | 0.2 | |
| | Test, slowest 1% | 18.6 | 5.1 | 0.2 | 11.6 | 1.7 | Hedged 51% (16 ms), nodes 46% (20) |
| `gateways-edge` | Test, middle half | 4.6 | 1.0 | 1.5 | 2.1 | 0.1 | |
| | Test, slowest 1% | 29.6 | 1.6 | 9.7 | 18.2 | 0.1 | Misses |
| `busy-cores` | Test, middle half | 7.4 | 1.2 | 0.1 | 5.8 | 0.4 | |
| | Test, slowest 1% | 89.5 | 1.9 | 0.4 | 86.0 | 1.2 | Fills 28% (72 ms), hedged 25% (52), nodes 25% (50), deferred 21% (202) |

In `launch`, 93 to 97% of the tail is the wait for nodes, with two thirds of the cores idle. The control run's cold p99 is 22 to 25 ms (target: 38).
In `gateways` the nodes' cores rise from 4.9 to 9.3 and the gateways' from 5.2 to 8.3; routing needs 8.2 and 5.0 in the test run, and 2.8 ms of CPU time per read instead of 4.0.

## A quarter of the size

`--scale 0.25`, four runs at a time on 8 cores each. Steal time was under 0.3% for seed 29801, except in `disk` and the cached launches, and 2 to 6% elsewhere, except under [a starved host](#a-starved-host).
Only `overload` failed reads. Seed 29803 of `churn`, `outage`, `launch-churn` and `downloads`, a full-size `rebuild` and `gateways` at 81d8f49 were not run, for lack of time.

| Scenario and flags | Seeds | Control p99; test p99, ms | Ratio | Other results |
|---|---|---|---|---|
| `rebuild --set duration=40s --set settle=0s` | 29801 | 43; 87 | 2.07 and 2.09 by 20 s | 45% of the idle resource used (target: 70); 3.0 bytes per restored byte (5) |
| `rebuild-node`, the same | 29801 | 40; 75 | 2.11 and 1.49 | 11.3 bytes per restored byte (23) |
| `outage --duration 40s --set settle=30s` | 29801, 29802 | 58, 50; 88, 80 | 1.52, 1.69 in repair | Nothing lost; 1.53 and 1.60 bytes per restored byte; the handover had not ended after the shortened `settle` |
| `churn --duration 40s` | 29801, 29802 | 82, 71; 102, 95 | 1.24, 1.35; worst epoch 1.73, 1.35 | Every handover ended |
| `slow --duration 48s --set settle=0s` | All | 83, 71, 82; 103, 91, 113 | 1.42, 1.53, 1.45 with pauses | 1.05 to 1.06 node bytes per stripe byte |
| `launch-churn --duration 40s --set settle=0s` | 29801, 29802 | 36, 43; 41, 48 | 1.16, 1.14 | Cold ratio in the first 20 s: 0.87, 1.56 |
| `downloads`, the same | 29801, 29802 | 50, 44; 68, 57 | 1.36, 1.31 | None late or refused; wait at p99 117 and 112 ms |
| `viewers`, the same | All | 11, 17, 18; 14, 18, 21 | 1.22, 1.09, 1.16 | None cut off or refused; 414, 373 and 398 MiB beyond the cache |
| `launch-large --duration 55s --set settle=0s` | 29801, 29803 | 118, 136; 543, 643 | **4.58, 4.72** | No refusal |
| `launch-large-cached`, the same | 29801 | 86; 176 | 2.05; 2.17 in the first 20 s | |
| `launch-large-prewarmed`, the same | 29801 | 90; 158 | 1.76 | |
| `disk --duration 30s --set settle=30s` | 29801 | 28; 30 | 1.07; 1.82 in the handover's 5 s | 23% of the idle disk time used (70) |
| `noisy-clients --duration 91s` | 29801 | 65; 114 | Crawl 1.93, absent 1.10, expired 0.96, ranges 1.39, 40% down **3.43** (240 ms), handshakes 1.13 | The slowest 1% took 170 ms: 133 for nodes and 31 in the gateway |
| `overload` | 29801, 29802 | 84, 66 | | Slowest refusal 527 ms; goodput 128%; retry amplification 0.78; recovery 12 and 2 s (5) |

### A starved host

These runs had 20 to 30% steal time. All but `noisy-clients` 29803 are void, since the generator lagged by 10 to 58 ms. None gave a wrong answer or lost a blob.

| Scenario, seed | Result |
|---|---|
| `rebuild` 29802; 29803 | The control runs already failed over 1% of their reads. The test runs failed 1.4 and 0.05%. |
| `rebuild-node` 29802; 29803 | The same control runs. Ratios **6.69** and **3.61** in the second 20 s; 0.17% and none failed. |
| `noisy-clients` 29802; 29803 | Ratios **14.1** (absent IDs) and **8.66** (expired IDs, 599 ms); no failed read |
| `launch-large` 29802 | 1.07% failed; slowest refusal 858 ms |
| `overload` 29803 | Slowest refusal 832 ms; goodput 109%; no recovery within the run |

### Churn waits for slow sources

`churn` used 21 and 23% of the idle capacity, where d074020 used 68 to 73% in runs of 60 s in the full layout. Its first handover took 38 s, against 2.8 s at line rate.
Seed 29801 on 10 prioritized cores of a busy machine gave 46% and 16 s with `--node-flag=--slow-source-timeout=1s`, and the same in the full layout without that flag.
So the wait for slow sources explains the lean layout's deficit. The rest, from 46 to 70%, is not isolated.

## On a busy machine

These ran at a raised priority on 10 cores, `peers` on 8, at load averages of 20 to 215 and without steal time. CPU times compare better than rates. No read failed.

| Command | Measure | Result | Target |
|---|---|---|---|
| `aged-routed --scale 0.03 --set settle=0s`, two seeds | CPU ms per read, fresh; aged | 0.75, 0.75; 0.65, 0.64 | 1 |
| | p99, ms | 17.7, 17.0; 18.1, 19.2 | 20 |
| `edge-fills --edge`, less `edge-hits --edge` | CPU ms that a miss adds | *0.73, 0.66, 0.65* | 0.4 |
| `edge-faults --edge --scale 0.5 --duration 40s`, one seed | Worst ratio (starved gateway); slowest read, ms | *2.52*; 78 | 2; 300 |
| `handover-cores --duration 30s --set corpus.size_mb=6000 --set settle=90s` | Idle resource used, %; ratio | *17, 1, 29*; 1.03, 1.16, 0.86 | 60 |
| `handover-distant --duration 30s --set settle=60s` | The same | *52, 20*, 68; 0.90, 0.98, 0.92 | 60 |
| `peers --work read-small,read-large --scale 0.5` | Reads/s by ID: 200 KB; 4 MB | 12,071, 9,701, 10,056; 653, 551, 785 | |
| | S3, % of that | *46, 48, 65*; 81, *63*, 70 | 70 |
| | Private, % of that | 95, *77*, 113; 108, 94, 103 | 90 |
| | MinIO, reads/s | 779, 645, 950; 372, 250, 377 | |
| `peers --work upload-small,upload-large --scale 0.5` | 200 KB uploads/s over S3 | *448, 310, 390* | MinIO's 725, 548, 544 |
| | 200 KB over HTTP: CPU ms; fsyncs | 10.9, 13.3, 14.1; *17, 18, 19* | 20; 10 |

Every handover ended. `aged-routed --scale 0.05` was stopped in its last rotation by a limit of five minutes, and gave no report.
The manual's other `peers` rows used `--work steady,slow-rebuild --duration 20s` with `--set corpus.size_mb=500`, `cold-cpu,cached-cpu` for 15 s with 400, and `small-cpu` for 15 s with 200.

## The manual's tables for this commit

### A launch during a rotation

`gimbal-lab bench SCENARIO --duration 20s --set settle=0s` on 32 cores, with 100 nodes at 50 Mbit/s, of which 5% are slow. `launch` ran for 24 s, and `busy-cores` with `--set duration=40s` instead.
No read failed. The runs end before the handover does.

| Scenario | Steady p99, ms | p99 in the launch, ms | Ratio | Target | Cold reads' ratio | Cores |
|---|---|---|---|---|---|---|
| `launch` | 23, 21, 20 | 32, 31, 28 | *1.39, 1.52, 1.37* | 1.2 | 1.37, 1.52, 1.32 | 9 to 10 |
| `gateways`: 200 KB blobs, capped gateway links | 12, 11, 12 | 27, 23, 25 | 2.28, 2.15, 2.07 | 2.5 | 2.45, 2.19, 2.31 | 17 to 18 |
| `gateways-routed`: with the routing client | 11, 10 | 13, 13 | 1.20, 1.20 | 1.3 | 1.21, 1.21 | 13 |
| `gateways-edge --edge`, first half | 12, 11, 12 | 23, 22, 20 | *1.87, 1.99*, 1.64 | 1.8 | 1.99, 1.95, 1.63 in all | 17 to 19 |
| Its second half, with a slow gateway | | 22, 14, 14 | 1.85, 1.23, 1.23 | 2.5 | | |
| `busy-cores`: 150 nodes on 20 cores, last 20 s | 25, 23, 22 | 52, 45, 51 | *2.07, 1.97, 2.31* | 1.5 | 2.19, 2.09, 2.38 | 11 to 12 |

### Other faults and loads

`gimbal-lab bench SCENARIO --scale 0.25`, on 8 cores beside three other runs, for 30 to 91 s. † The host withheld 20 to 30% of the CPU time, which voided seven of eight runs and broke a third `gateways-routed`.
Otherwise only `overload` failed reads.

| Scenario | Measure | Result | Limit | Target |
|---|---|---|---|---|
| `rebuild` | Ratio in the worst 20 s | *2.09*, †, † | 3 | 1.5 |
| `rebuild-node` | The same | *2.11*, †, † | 3 | 1.5 |
| `outage` | Ratio during repair | 1.52, 1.69 | | 2.5 |
| `slow` | Ratio, worst fault | *1.42, 1.53, 1.45* | 3 | 1.25 |
| `churn` | Ratio, worst epoch | *1.73*, 1.35 | 3 | 1.35 |
| | Idle capacity used, % (handover [waits for slow sources](#churn-waits-for-slow-sources)) | *21, 23* | | 80 |
| `launch-churn` | Cold ratio | 0.92, 1.17 | 3 | 2 |
| `launch-large` | p99, ms (ratio: **4.6 to 4.7**) | 543, †, 643 | | 900 |
| With larger caches; prewarmed | Ratio | 2.05; *1.76* | 3 | 3; 1.5 |
| `downloads` | Ratio | 1.36, 1.31 | 3 | 1.5 |
| `viewers` | Ratio | 1.22, 1.09, 1.16 | | 1.25 |
| `disk` | Ratio during handover | *1.82* | 3 | 1.5 |
| `noisy-clients` | Ratio, worst phase | **3.43**, †, **8.66**† | 3 | 2 |
| `overload` | Slowest refusal, ms | 527, 527, † | 1,000 | |
| | Recovery, s | *12*, 2, † | | 5 |

### 1,000 nodes

`gimbal-lab bench fleet` and `fleet-routed` on 246 shared VMs of 4 cores. Gimbal serves 80,000 reads/s of 200 KB through a launch and a rotation, with 5% of the nodes slow and two machines cut off.
Each run gave its load generators the VMs that had shown the least steal time so far, except the first routed one.

| Measure | `fleet`, seeds 29901 to 29903 | Routed, 29901 and 29902 | Limit | Target; routed |
|---|---|---|---|---|
| Steady p99, ms | void, *59, 66* | 78, 62 | | 30 |
| p99 in the launch, ms | void, 90, 71 | 1,133, 247 | | |
| Ratio | void, *1.52*, 1.07 | **14.5, 3.99** | 3 | 1.25; 1.5 |
| The same in the first 20 s | void, *2.47*, 1.21 | **10.1**, *2.24* | 3 | 1.5 |
| Failed reads | **0.84%**, *one*, none | **0.35, 0.26%** | 0.01% | none |
| Cores | 155, 155, 157 | *114, 115* | | 160; 110 |
| Gateway memory beyond the cache, MiB | *794, 667, 328* | 488, 488 | | 256 |

Nearly all failed reads were those of one to five VMs whose hosts withheld 21 to 57% of their CPU time ([bug 509](../../README.md#known-issues)). These figures are for `full`. In `lean`, on VMs with twice the steal time, 0.2 to 2.9% failed.
The [journal](fleet-breakdown.md#the-fifth-table) shows where the time goes.

### Against peers

`gimbal-lab peers` on 8 prioritized cores of a busy machine, in memory and with BBR. The latency rows have 16 nodes, 100 Mbit/s links and 72 reads/s for 20 s.
The others have uncapped links, and count all processes. Only Gimbal encrypts its internal traffic.

| Measure | Gimbal | Peer | Gimbal's share, % | Target |
|---|---|---|---|---|
| Cold p99, ms | 43, 34, 37 | MinIO: 133, 103, 93 | *32, 33, 39* | 30 |
| The same with one node slow and one rebuilding | 50, 38, 44; none fails | MinIO: 41 to 47% fail | *37, 37, 47* of its steady p99 | 33 |
| Cold reads, CPU s/GB | 2.9, 2.7, 2.7 | Erasure-coded SeaweedFS: 7.7, 8.4, 8.4 | 37, 32, 32 | 40 |
| Cold 200 KB reads on 100 nodes, CPU ms | 0.88, 0.87, 0.90 | Replicated SeaweedFS: 1.06, 1.20, 1.13 | *83, 72, 80* | 50 |
| Cached reads, CPU s/GB | 0.15, 0.18, 0.18 | nginx: 0.49, 0.48, 0.45 | 31, 37, 40 | 100 |
| 200 KB uploads/s over HTTP | 670, 489, 418 | MinIO: 725, 548, 544 | *92, 89, 77* | 200 |
| 100 MB uploads, CPU s/GB | 16, 15, 18 | MinIO: 9.2, 8.5, 10 | *179, 175, 182* | 10 s/GB |

Cached reads depend on BBR, whose [pacing timers](../design/read-cpu.md#pacing-timers) Gimbal avoids on short paths.
