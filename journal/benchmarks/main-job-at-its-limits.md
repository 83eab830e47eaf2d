# The main job at its limits: a comparison that timed out

This comparison of e1d47658 with d74b435e produced no report, so it shows no target as met or missed.

## Method

The builds alternated on an otherwise idle VM with 32 AMD EPYC cores, in the default layout, with seeds 81001 to 81003.
Both ran under the lab of e1d47658:

```sh
timeout 175 gimbal-lab --dir /dev/shm/lab --gimbal BUILD bench SCENARIO --set settle=0s --seed SEED --json
```

The three scenarios of one build and seed also shared a timeout of 470 s.

## Runs

| Scenario | d74b435e | e1d47658 | Targets |
|---|---|---|---|
| `live --duration 20s` | 3 of 3 ended at 175 s | 3 of 3 ended at 175 s | not measured |
| `half-cores --set duration=20s` | 3 of 3 ended at 175 s | 3 of 3 ended at 175 s | not measured |
| `gateways --duration 20s` | 3 of 3 ended by the shared timeout | 3 of 3 ended by the shared timeout | not measured |
| `uploads`, `busy-cores`, `launch`, the launch with uploads on 14 cores | not run | not run | not measured |

## What went wrong

The timeouts assumed about 100 s for a scenario, and no full-size run had confirmed that on this VM.
In all twelve attempts at `live` and `half-cores`, the last run that the lab had started was the one without caches,
which precedes the control and test runs. By the log's timestamps, it started about 2.5 minutes into the scenario with either build.
How that time divides between the cluster's start, the corpus's upload and its repair was not recorded.

Time one full-size scenario before choosing a timeout. `half-cores` needs its control run: with `--skip-control`, `recovery_seconds` is not measured.
