# The fifth benchmarks

No run gave a wrong answer or lost a blob. No seed was used for tuning, and no run was repeated with the same settings.

## What the fixes cost: 611c7015 beside d74b435e

At full size, in memory, on a VM with 32 AMD EPYC cores that ran nothing else. The builds alternated under one lab, with seeds 42001 to 42003 and `--set settle=0s --set read_back=false --skip-control`.
So there is no control run and no ratio. No read failed.

| | d74b435e | 611c7015 |
|---|---|---|
| `busy-cores --set duration=40s`: p99 before the launch, ms | 28, 23, 22 | 26, 26, 23 |
| p99 in the launch, ms | 36, 44, 43 | 56, 41, 50 |
| Median, ms | 6.3, 6.4, 5.8 | 7.3, 7.3, 6.9 |
| CPU ms per read | 10.6, 10.3, 9.8 | 11.6, 11.0, 11.0 |
| Restored, MB | 1,830, 1,848, 1,764 | 1,866, 1,884, 1,823 |
| Steal time, % | 0.0, 0.0, 0.0 | 0.7, 0.2, 0.0 |
| `launch --duration 20s`: p99, ms | 42, 34, 32 | 35, 40, 31 |
| Median, ms | 7.7, 8.0, 7.3 | 8.8, 8.4, 7.9 |
| CPU ms per read | 9.8, 9.5, 9.2 | 10.7, 9.9, 9.7 |
| Restored, MB | 743, 714, 749 | 924, 856, 943 |
| Steal time, % | 1.0, 0.4, 0.0 | 3.2, 0.5, 0.0 |

The median read takes 5 to 18% longer, and 4 to 12% more CPU time, in all six pairs. Neither was traced to a change. `launch` hands over a quarter more in the same time.
Its p99 is within the noise. That of `busy-cores` is worse in two of three pairs, so the [earlier gain](main-job-at-its-limits.md) of 47 against 58 to 68 ms did not repeat. That comparison ran the control first.

## The admission fixes: 8ba071f7 beside 72f25335

The same `busy-cores` command on another such VM, alternating, with seeds 41001 to 41003. It shows no difference.

| | 72f25335 | 8ba071f7 |
|---|---|---|
| p99 in the launch, ms | 39, 69, 39 | 39, 46, 45 |
| CPU ms per read | 10.3, 11.0, 11.1 | 11.0, 10.5, 11.5 |
| Steal time, % | 0.5, 5.2, 0.8 | 0.4, 3.4, 2.2 |

At a quarter of the size, with both builds at once on separate cores, the p99 was 73, 73 and 60 ms against 89, 66 and 65, and the ratio 1.58, 2.11 and 1.68 against 2.45, 2.01 and 1.82.

## The manual's figures: 8ba071f7

The full-size runs had 1.7 to 4.0% of steal time. Those on a disk put all nodes on one virtual disk, which had just stored 18 GB. The failure of `busy-cores` there was not traced: its slowest 1% waited 148 ms for nodes. A second seed was stopped after its start, for the comparison above.

The runs at `--scale 0.25` had under 2.4% of steal time. From seed 41003 of `churn` to that of `noisy-clients`, `.ci/run` shared their cores, at a load of up to 470.

| Scenario and flags | Control p99; test p99, ms, by seed | Seed 41003, if it shared the cores |
|---|---|---|
| `gateways --duration 20s --set settle=0s` | 14, 15, 16; 55, 96, 100 | |
| `gateways-routed`, the same | 12, 13; 37, 46 | Stopped after its start, to free the cores |
| `live`, the same | 133, 120; 195, 296 | 120; 472 |
| `uploads`, the same | 49, 53, 50; 133, 127, 98. It stored 54, 61 and 61% of the bytes. | |
| `launch-large --duration 55s --set settle=0s` | 109, 126; 537, 841 | 11.7% failed |
| `rebuild --set duration=40s --set settle=0s` | 40, 40, 41; 93, 77, 67 | |
| `outage --duration 40s --set settle=30s` | 53, 57; 105, 90. No handover had ended. | 222; 143 |
| `slow --duration 48s --set settle=0s` | 76, 72, 76; 90, 84, 117 | |
| `churn --duration 40s` | 79, 71; 98, 91 | 8.3% failed |
| `noisy-clients --duration 91s` | 49, 54; 89, 95 | 9.2% failed, and the control run failed reads too |
| `overload` | 69, 71 in the control | 83 |

Further missed targets: `outage` moved 1.51 to 1.62 bytes per restored byte (1.5), `rebuild` used 53 to 69% of the idle resource (70), and the control runs of `slow` and `churn` had a cold p99 of 71 to 79 ms (38).

`gateways` keeps its 8 gateways at that scale. It has no earlier figure there, so its failure was not compared with the 2.57 of [the full size](main-job-at-its-limits.md).

`peers` ran with `--work steady,slow-rebuild --duration 20s --set corpus.size_mb=500`, and `--work cold-cpu,cached-cpu --duration 15s --set corpus.size_mb=400`, without a raised priority.
`half-cores`, `fleet`, the edges and the full size of `gateways`, `live` and `uploads` were not run.
