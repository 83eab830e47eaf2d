# What the fixes of losses and leaks cost the main job

`gimbal-lab bench launch --duration 20s --set settle=0s` on the standard cluster, on a 32-core VM that ran nothing else. The commits alternated. Each run used its own commit's lab.

| Seed | Commit | Steal time in the launch | Control p99, ms | Launch p99, ms | Ratio | Cold ratio | CPU per read, ms | Must hold |
|---|---|---|---|---|---|---|---|---|
| 73001 | d74b435e | 5.6% | 42.9 | 215 | 5.01 | 5.70 | 8.9 | Void: the generator lagged 13 ms |
| 73001 | a55db7a1 | 0.06% | 22.5 | 33.1 | 1.47 | 1.39 | 8.3 | Pass |
| 73002 | d74b435e | 0.03% | 22.2 | 28.0 | 1.26 | 1.22 | 8.1 | Pass |
| 73002 | a55db7a1 | 19.8% | 23.2 | 102 | 4.40 | 4.63 | 9.4 | **Fail** |
| 73003 | d74b435e | 4.8% | 27.1 | 39.6 | 1.46 | 1.52 | 9.0 | Pass |
| 73003 | a55db7a1 | 0.02% | 22.0 | 33.1 | 1.50 | 1.53 | 8.3 | Pass |

No read failed. The host withheld CPU time in three runs, so no seed has two undisturbed ones. Among the undisturbed runs, the steady p99 and the CPU time per read are
unchanged, and the launch's p99 is 33 ms against 28. That difference rests on one run of d74b435e, with another seed.
