# Benchmarks after the read path's redesign

These figures are for [`66a0fcc`](../reviews/commit-hashes.md), before the new cache policy, the limits on noisy clients and the handover's
yielding of cores. **Bold** values break a limit, and *italic* ones miss a target.

## 100 nodes on one machine

`gimbal-lab bench SCENARIO --duration D --seed N` on 32 cores, with 100 nodes and 10 standby at 50 Mbit/s (150 in `busy-cores`). Each row is one run, in this order.
*Steal* is the time that the VM's cores waited for the host. No read of `66a0fcc` failed.

| Scenario, duration, seed | Commit | Steal, core-seconds | Control p99, ms | Ratio | In the first 20 s |
|---|---|---|---|---|---|
| `launch`, 30 s, 9111 | `40aec3d` | 1,971 | 36 | **4.5** | **4.8** |
| | `66a0fcc` | 1,519 | 31 | **18.6** | **19.4** |
| `gateways`, 40 s, 9111 | `40aec3d` | 2,576 | 22 | **6% fail** (void) | |
| | `66a0fcc` | 1,176 | 20 | **16.9** | **21.9** |
| `viewers`, 40 s, 9111 | `66a0fcc` | 342 | 11 | *13* | |
| `busy-cores`, 56 s, 9111 | `66a0fcc` | 76 | 25 | **9.5** | **14.5** in its worst part |
| `launch`, 30 s, 9112 | `66a0fcc` | 93 | 22 | *1.45* | 2.03 |
| `launch`, 30 s, 9113 | `66a0fcc` | 55 | 22 | *1.61* | 1.60 |

So the latency limit holds only with spare cores. Without them, `launch` was worse than in the first version, whose handover yielded cores to reads.
None of the 10,000 viewers was cut off or refused, but their gateway took **1,098 MiB**, against a limit of 768.

## A quarter of that

`gimbal-lab bench SCENARIO --scale 0.25 --seed N` for seeds 9101 to 9103, at the defined length, each on its own 8-core VM.
With a quarter of the links, a cold read takes longer, so the control runs' cold p99 is 43 to 58 ms in `launch`.

| Scenario | Measure | Result | Target |
|---|---|---|---|
| `launch` | Background ratio | *1.42, 1.60*, 1.21 | 1.25 |
| | Cold ratio | 1.45, *1.58*, 1.17 | 1.5 |
| | The same in the first 20 s | 1.53, *2.11*, 1.33 | 2 |
| | Handover over its line-rate time | 1.78, 1.78, 1.75 | 2 |
| `launch-churn` | Background ratio | 2.01, 2.55, 1.95 | |
| | Cold ratio | 1.23, *2.03*, 1.87 | 2 |
| `churn` | Ratio; the third VM lost 15% of its time to its host | *1.36*, 1.35, *1.93* | 1.35 |
| | Idle capacity used by handover | *75, 73, 56%* | 80% |
| `handover-links` | Handover over its line-rate time | 1.24, 1.19, 1.24 | 1.3 |
| `slow` | Ratio under the worst fault | *1.87, 1.33, 1.27* | 1.25 |
| | Node bytes per byte of whole stripes | 1.06 | 1.1 |
| `overload` | Slowest refusal, ms | 849, 808, 808 | limit: 1,000 |
| | Goodput, of capacity (coalescing lifts it above 100%) | 127, 127, 128% | 90% |
| | Node bytes per good byte, against no retries | 0.77, 0.78, 0.75 | 1.1 |
| | Recovery, s | 2 | 5 |
| `outage` | Ratio during repair; no read failed | 1.68, 1.78, 1.66 | 2.5 |
| | Repair bytes per restored byte | 1.20, 1.20, 1.22 | 1.5 |
| `gateways` | Ratio | **19.6, 25.4, 8.3** | 1.25 |
| | Control p99 with caches, over that without | **1.49, 1.42**, 1.09 | limit: 1.1 |
| `downloads` | Background ratio; no download was late or refused | 1.28, 1.33, *2.28* | 1.5 |
| | A download's wait at p99, ms | 207, 185, 337 | 1,000 |
| `noisy-clients` | Ratio in the worst phase, with one core per gateway; no read failed | **20.2, 14.8, 10.9** | 1.5 |
| | The same through the edge | *2.96, 2.96, 2.07* | 1.5 |
| | Node CPU of a 404, over that of a cold read | 0.11 to 0.20 | 1 |
| `busy-cores` | Ratio in the worst 20 s | **5.0, 5.8, 5.8** | 1.5 |
| `viewers` | Ratio; nobody was cut off or refused | *1.33, 1.27, 1.52* | 1.25 |
| | Gateway memory, MiB | 334, 318, 365 | limit: 768 |
| | Ratio through the edge, without its [kernel setting](../../docs/edge.md) | *31, 59, 20* | 1.25 |
| | The same with it, for 80 s | *15, 21, 16* | 1.25 |
| `disk` | Ratio during the handover, with four nodes on one disk; no read failed | **3.57, 3.76, 3.37** | 1.5 |
| | Idle disk time used by handover | *11, 11, 8%* | 70% |

![p99 latency and uplink bandwidth through the worst of the three launches](second-launch.svg)

A sweep of `launch --scale 0.2 --duration 20s` over seeds 9201 to 9224 had a median background ratio of *1.61* and a worst of 2.07. The
worst cold ratio was 2.40, no read failed, and one seed was void.

`launch-wide` ran once for 60 s at full size, on 24 VMs with seed 9131. Its ratio was *1.58*, and 1.66 in the first 20 s. No read failed.
Caches raised the control p99 by a factor of **1.28**, against a limit of 1.25.

`gimbal-lab rotation --seed 8252` ran 200 unattended rotations under faults on one VM, with disks 75% full. No request failed, 192 rotations moved 5% of the slots
or more, the fullest disk reached 90%, and 1.11 bytes were copied per byte moved. The [journal](../design/rotation.md#results) has two more seeds at an earlier commit.

## Against the first version

Commit `40aec3d` and then `66a0fcc` on each seed's VM, with `--scale 0.25 --duration 40s`. Finite gateways are faster than before, and the
ideal ones of `launch` are slower. The journal has [the first version's other figures](first-benchmarks.md).

| Background p99 in ms (ratio) | `40aec3d` | `66a0fcc` |
|---|---|---|
| `launch` | 53, 57, 56 (1.23, 1.69, 1.31) | 68, 67, 67 (1.52, 1.69, 1.40) |
| `gateways` | 273, 299, 364 (**15, 18, 23**) | 209, 84, 257 (**13, 5.2, 13**) |
