# Benchmarks of the first version

The [lab](../../docs/internals/lab.md) produces these figures and explains each scenario. A *ratio* is the p99 of reads under 10 MB divided by that
of a control run without a launch or faults. Several values in a cell are seeds that were not used for tuning. **Bold** values break a
limit, and *italic* ones miss a target. No run returned a wrong answer.

All machines are AMD EPYC VMs on shared hosts, with 32 cores unless stated. Their speed differs by a fifth or more. Figures are for commit `f93127d`
unless they name another.

## A launch

`gimbal-lab bench launch --seed N` for 120 s on the standard cluster, which is 100 nodes and 10 standby at 50 Mbit/s.

| Measure | Seeds 481 to 483 | Limit | Target |
|---|---|---|---|
| Control run's cold p99, ms | 21.4, 27.7, 23.4 | | 38 |
| Background ratio | 1.16, *1.66*, 1.24 | 3 | 1.25 |
| The same in the first 20 s | 1.37, 2.73, 1.46 | 3 | |
| Cold ratio | 1.15, *1.64*, 1.22 | 3 | 1.5 |
| The same in the first 20 s | 1.42, *2.68*, 1.49 | 3 | 2 |
| Crowd's p99 over the control's cold p99 | 0.38, 0.69, 0.43 | 3 | |
| Failed reads | none | | 0.01% |
| Handover to healthy receivers, over its line-rate time | 1.35, 1.87, 1.48 | | 2 |
| CPU steal time, core-seconds | 111, 708, 56 | | |

The launch displaces part of the caches. Nodes then send a quarter or more above the control run, on 5% fewer healthy links. In its first half second,
the largest reads are deferred by up to 500 ms. The plot shows the worst run, seed 482.

![p99 latency and uplink bandwidth through a launch](launch.svg)

## The other scenarios

`gimbal-lab bench SCENARIO --seed N` on the standard cluster, at the defined length. Each value is one seed, from 481 on, so these rows have fewer than three.
The [journal](launch.md#the-other-scenarios-before-these-changes) has three for earlier commits.

| Scenario | Measure | Result | Limit | Target |
|---|---|---|---|---|
| `churn` | Ratio in the worst epoch | 1.95, 2.13 | 3 | |
| | Unfinished handovers | none | none | |
| | Ratio overall | *1.66, 1.52* | | 1.35 |
| | Idle capacity used by handover | *59, 60%* | | 80% |
| `launch-churn` | Background ratio; in the first 20 s | 1.64; 1.05 | 3 | |
| | Cold ratio, against a slow control run of 39 ms | 1.32 | 3 | 2 |
| | The same in the first 20 s | 1.10 | 3 | |
| | Crowd's p99 over the control's cold p99 | 0.55 | 3 | |
| `slow` | Ratio under the worst fault | 1.12 | 3 | 1.25 |
| | Node bytes per byte of whole stripes | 1.06 | | 1.1 |
| `overload` | Slowest refusal, ms | 816, 808 | 1,000 | |
| | Gateway's peak memory, MiB | 963, 942 | 2,048 | |
| | Goodput, of capacity (coalescing lifts it above 100%) | 114, 120% | | 90% |
| | Node bytes per good byte, against no retries | 0.80, 0.79 | | 1.1 |
| | Recovery, s | 2, 2 | | 5 |
| `outage` | Lost blobs and failed reads | none | no loss | 0.1% |
| | Ratio during repair | 1.85 | | 2.5 |
| | Repair bytes per restored byte | 1.17 | | 1.5 |

In `churn` and `launch-churn`, all nodes copy at once on shared cores. The best possible ratio of `churn` is 1.23, and the rest is mostly waiting
for those cores. Capacity stays idle because the largest receiver gets nearly twice the mean; the [roofline](../design/handover.md#the-roofline) has both.

The slowest refusal leaves out attempts that began during the freeze, in the 2 s before it or in the second after it. In that last second,
refusals have taken over 1 s, and so have later ones in [shorter runs](../design/admission.md#the-collector-again). Other sizes, link rates and loads have been
run once each at a quarter of the size, for [`launch`](launch.md#variation) and for [`overload` and `slow`](../design/admission.md#many-gateways).

## Against the baseline

The [baseline](baseline.md) ran with its own lab, alternately and on the same seeds: `launch` with `f93127d`, and the rest with
`1e658ad`. Its runs took 30 s, or 20 s in `launch` and `churn`.

| Scenario | Control run's cold p99, ms | Failed reads, % | Void runs |
|---|---|---|---|
| `launch` | 135, 199, 144 | 98.8, 99.3, 98.8 | 3 |
| `churn` | 255, 203, 217 | 98.9, 99.0, 97.9 | 2 |
| `launch-churn` | 129, 116, 107 | 98.7, 98.8, 98.7 | 1 |
| `slow` | 195, 140, 160 | none; ratios of 1.47, 1.06, 1.17 | 0 |
| `outage` | 79, 76, 155 | 68, 55, 64 | 0 |

## Against peers

`gimbal-lab peers --seed N` for seeds 481 to 483, at the same time on 8 cores each of one machine: 16 nodes, 100 Mbit/s links and
72 reads/s in the latency rows, uncapped links in the CPU rows, and no cache except in the last.

| Measure | Gimbal | MinIO | SeaweedFS | nginx | Target |
|---|---|---|---|---|---|
| Cold p99, ms | 29, 35, 36 | 104, 108, 107 | 2.0 to 4.2% fail | | 40% of MinIO's: 28, 32, 33% |
| The same with one node slow and one rebuilding | 35, 41, 42; no errors | 50 to 59% fail | 21 to 25% fail | | 50% of MinIO's steady p99: 33, 38, 39% |
| Cold reads, CPU s/GB | 4.26, 4.44, 4.42 | 17.3, 17.1, 19.1 | 11.4, 11.6, 11.2 | | 50% of SeaweedFS's: 37, 38, 39% |
| Cached reads, CPU s/GB | 0.534, 0.566, 0.493 | | | 0.529, 0.567, 0.531 | 100% of nginx's: *101*, 100, 93% |

The CPU rows depend on the host. On a busier one, `43a42b5` had *50.2 to 52%* and *118 to 136%*, and no later change aimed at CPU time.
These VMs default to BBR. Gimbal avoids its [pacing timers](../design/read-cpu.md#pacing-timers) on short paths, and the peers do not. With cubic
as the default, cached reads cost *182 and 179%* of nginx's, and cold reads 50 and *58%* of SeaweedFS's (`bc58479`, seeds 1 and 2).
Only Gimbal encrypts its internal traffic. The [profile](../design/read-cpu.md#where-the-time-went-after-the-third-round) leaves an estimated 15% of cold CPU time to gain, and a third of cached.

## Scale and footprint

| Measure | Result | Target |
|---|---|---|
| [1,000 nodes on 254 VMs](scale.md#the-fleet-again), `afd6e9e`, one void run with a machine destroyed | 79,493 verified reads/s, 37% from caches; *0.58% failed*, all at one overloaded gateway VM; *no ratio*, since the control run failed 2.3% | 80,000; ratio below 3; 0.01% |
| [The same at a quarter of the rate on 88 VMs](scale.md#the-fleet-at-a-quarter-of-the-rate), `00c4fd0`, one run | **Ratio 11.1**, and *0.18% failed*, on node VMs that were 95% busy. None failed after 27 nodes were destroyed. | Ratio below 3; 0.01% |
| [Throughput from 100 to 1,000 nodes](scale.md#throughput-is-linear), a development build, one run | 97% of linear | 90% |
| [1,000 nodes on one machine](scale.md#1000-nodes-on-one-machine), seed 481 | Ready in 27 s. The launch fills the cores, and **5.0% of reads fail**. | 60 s; ratio below 3 |
| Idle node: `gimbal up --nodes 1000 --standby 0`, one run | 0.36% of a core; 51 MiB on average, 55 MiB at most | 0.5%; 64 MiB |
| [Store of 2.6 million small pairs](../design/store.md), cold page cache, 4 cores, `efb8666` (the same store) | Opens in 2.6 to 3.9 s, with 315 to 319 MiB; 1.82 disk reads per cold sliver | 10 s; 1 GiB; 2 |
| [Uncapped handover of 4.7 GB to one node](../design/handover.md#the-roofline), in memory | *1.26, 1.20, 0.98 GB/s* from start to end; *0.75 to 1.09 GB/s* into memory that was not written just before | 1.9 GB/s |
| [One 2 GB blob](../design/read-cpu.md#one-2-gb-blob): `curl` and `gimbal up --cache-bytes 0` on tmpfs | Written at 339, 315, 333 MB/s; first read at 2.4, 2.0, 2.2 GB/s; 181 to 189 MiB more gateway memory | 250 MB/s; 1 GB/s; 256 MiB |
| A 256 KiB range of that blob, against a blob of that size; medians of 200 | 3 to 4% faster if aligned; *8 to 13% slower* across two stripes | as fast |
| [Stored bytes](../design/store.md) at 200 KB, 1 MiB and 4 MiB | 5.81, 4.69 and 4.50 times the content | 6, 5 and 4.8 |

[benchmarks.md](../../docs/benchmarks.md) has the current figures.
