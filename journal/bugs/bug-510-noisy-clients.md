# Bug 510 (open): `noisy-clients` exceeds a ratio of 3

- **Found by** the benchmark `gimbal-lab bench noisy-clients` at d074020: 3.08 and 2.79 on a quiet host, in the phase with 40% of the nodes down.
- **Suspected cause.** A regression in 0d127a8 or 343a6d6. The first had made a failed probe leave its node unmarked ([bug 507](bug-507-failed-probe.md)).
- **Tried.** The fix of bug 507. It alternated with cbb4dce, which precedes both suspects, on a quiet machine with 32 cores (`--duration 65s --set settle=0s`):

| Ratio with 40% of the nodes down, by seed | 9502 | 9503 | 9504 |
|---|---|---|---|
| cbb4dce | 2.50 | 2.24 | 2.45 |
| e36f0eb | 2.52 | 2.68 | 2.24 |

No regression shows, so there is nothing left to bisect. Seeds 8501 and 9501 gave 2.42 and 2.57 after that fix.

- **Why it stays open.** These runs have half the defined length, their margin is small, and nothing was changed for a host that withholds CPU time.
- **Expected failure.** TestNoisyClientsDoNotRaiseTheLatencyOfOthers, on a seed that once gave 3.40. It can pass.
