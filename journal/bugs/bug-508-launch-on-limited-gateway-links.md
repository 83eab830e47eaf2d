# Bug 508 (open): p99 in a launch on limited gateway links

- **Found by** the benchmark `gimbal-lab bench gateways --duration 24s --set settle=0s`.
- **Symptom.** The cold ratio in the first 20 s exceeds 3 on most seeds.
- **Cause.** See [fills.md](../design/fills.md#where-the-time-goes): node links, then gateway links, and the cores that the epoch takes.
- **Tried.** Receivers start within 3 s instead of 0.3 s (`startDelayPerReceiver` of 300 ms, `maxStartDelay` of 3 s). The two builds alternated on a quiet machine with 32 cores:

| Seed | 7304 | 9503 | 8101 | 8102 | 8103 |
|---|---|---|---|---|---|
| 0382660 | 4.11 | 2.42 | 3.37 | 3.11 | 3.50 |
| With the later start | 3.57 | 2.40 | 2.84 | 3.17 | 3.79 |

It was better on two seeds and worse on two, still fails on three, and delays acceptances. It is not adopted.

- **Expected failure.** TestLaunchOnLimitedGatewayLinksKeepsItsLatency.

## With slower links

`gateways --scale 0.25 --duration 12s --seed 7304 --set settle=0s` had a cold ratio of 5.22 at 9825d17. To depend less on shared cores, these trials add
`--set cluster.link_mbit=20 --set cluster.gateway_link_mbit=750 --skip-control`. The limit on the background p99 is then about 130 ms. The load average was 60 to 150 on 32 cores,
and seven runs in which reads were refused are left out.

| Variant | Background p99, ms |
|---|---|
| Unchanged | 364, 350, 350, 407 |
| No rotation, slow node or slow gateway | 327 |
| An owner declines while its uplink's queue is longer than the nodes' | 379, 364 |
| An owner declines the first miss of a blob | 361 |
| Both | 472 |
| At most three fills in flight per gateway | 599 |
| Fills bypass the uplink scheduler | 458 |
| Fills only while the nodes have a queue | 537 |
| The first miss is declined, together with the last row; with the bypass; with the bypass and at most three fills | 440; 553; 440 |
| The fix of bug 509, and the build before it | 399, 379 |

None is adopted. **The crowd alone causes the bug.** By the access log, its first 0.2 s queue about 100 ms at the nodes, and fills then take 150 to 260 ms at the median for a second.
Node links and gateway uplinks are both full, so a rule that chooses between them only moves the queue.

Untried: HTTP responses bypass the uplink scheduler, so requests and fills wait behind them in the kernel. In a queueing model, priority for requests saved up to about a quarter of the p99,
and filling only the crowd's blobs saved half. The second needs gateways to know in advance which blobs are popular.
