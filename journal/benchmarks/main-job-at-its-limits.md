# The main job at its limits

All figures are for `fa59a263` in the default layout, at full size, on VMs with 32 AMD EPYC cores that ran nothing else. The seeds were not used for tuning. No read failed, and no answer was wrong.
The fleet has [its own tables](fleet-breakdown.md#the-fifth-table).

## `busy-cores`, beside d74b435e

`busy-cores --set duration=40s --set settle=0s`, seeds 81001 to 81003, with the builds alternating under one lab, and under 0.1% of steal time. The launch is the second 20 s.

| | d74b435e | `fa59a263` | Must hold; target |
|---|---|---|---|
| Steady p99, ms | 21.6, 20.5, 21.0 | 21.0, 19.9, 21.0 | |
| p99 in the launch, ms | 58, 60, 68 | 47, 47, 47 | |
| Ratio | 2.70, **3.02, 3.24** | 2.22, 2.31, 2.22 | 3; 1.5, missed |
| Ratio of cold reads | **3.33, 3.40, 4.23** | 2.40, 2.42, 2.38 | 3; 1.5, missed |
| Restored by the handover, MB | 1,708, 1,882, 1,780 | 1,941, 1,960, 1,908 | |

The gain was not divided among the changes. At a quarter of the size, on shared cores, two of three runs [passed 3](../reviews/pacing.md).

## One run each, without d74b435e

`--duration 20s --set settle=0s --seed 81001`. None of the handovers ended within the run.

| Scenario | Steal time | Steady p99; in the launch, ms | Ratio; of cold reads | Must hold | Targets |
|---|---|---|---|---|---|
| `launch` | 2.0% | 19.9; 30.0 | 1.50; 1.50 | Pass | The ratio misses 1.25. |
| `gateways` | 6.8% | 9.7; 23.9 | 2.57; 2.76 | Pass | Misses 9 and 14 ms. A read takes 4.1 ms of CPU time, against 2. |
| `uploads` | 0.3% | 21.6; 74.9 | **3.47; 3.57** | **Fail,** also with 26% of the bytes stored and 12% of the uploads failed ([bug 8042](../bugs/bug-8042-uploads-need-more-cores-than-a-launch-leaves.md)) | Missed |

## Not measured

`live`, `half-cores` and the launch with 5% uploads on 14 cores have no full-size figure for this commit.

An alternating comparison of `live`, `half-cores` and `gateways` lost all 18 runs to timeouts of 175 s or less, and a later run of `live` one of 280 s. The delayed paths of `live` and `half-cores` also carry the corpus,
which takes 130 s to store, and each of their three runs starts about 20 s late. Allow 6 minutes for either, 3 for `gateways` and `busy-cores`, and 2 for `launch` and `uploads`.
`half-cores` needs its control run for `recovery_seconds`.

A comparison of `busy-cores` at 72f25335 and 5fcbe7e0 lost all six runs to a timeout of 180 s, with `duration=40s`, `corpus.size_mb=2000` and no read-back. So 3 minutes are too few for it.
The effect of the admission fixes (bugs 7724 and 8240 to 8247) on the main job is in [the fifth benchmarks](fifth-benchmarks.md).
