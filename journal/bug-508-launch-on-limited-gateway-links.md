# Bug 508 (open): p99 in a launch on limited gateway links

- **Found by** the benchmark `gimbal-lab bench gateways --duration 24s --set settle=0s`.
- **Symptom.** The cold ratio in the first 20 s exceeds 3 on most seeds.
- **Cause.** See [fills.md](fills.md#where-the-time-goes): node links, then gateway links, and the cores that the epoch takes.
- **Tried.** Receivers start within 3 s instead of 0.3 s (`startDelayPerReceiver` of 300 ms, `maxStartDelay` of 3 s). The two builds alternated on a quiet machine with 32 cores:

| Seed | 7304 | 9503 | 8101 | 8102 | 8103 |
|---|---|---|---|---|---|
| 0382660 | 4.11 | 2.42 | 3.37 | 3.11 | 3.50 |
| With the later start | 3.57 | 2.40 | 2.84 | 3.17 | 3.79 |

It was better on two seeds and worse on two, still fails on three, and delays acceptances. It is not adopted.

- **Expected failure.** TestLaunchOnLimitedGatewayLinksKeepsItsLatency.
