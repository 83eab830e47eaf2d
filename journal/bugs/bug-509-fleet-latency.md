# Bug 509 (open): p99 in a launch on 1,000 nodes

- **Found by** the benchmark `fleet` at d074020, on separate machines: 3.08 in the first 20 s on one seed of two, with 0.7 million hedges and probes refused for lack of budget.
- **Suspected cause.** Each of 120 gateways finds each slow node by its own hedge, and probes spend the hedges' budget ([scale.md](../benchmarks/scale.md)).
- **Tried.** A separate budget for probes, with `bench launch-1000 --scale 0.25 --set cluster.gateways=12 --duration 24s --set settle=0s`. The two builds alternated on a quiet machine with 32 cores:

| Background ratio in the first 20 s, by seed | 8401 | 8402 | 8403 |
|---|---|---|---|
| 6e8740f | 0.92 | 0.92 | 0.66 |
| With the separate budget | 1.02 | 0.94 | 0.66 |

That cluster does not show the bug, so the trial says nothing about the change, and it is not adopted. The caches of 12 gateways held the whole corpus, and no read was cold.
`fleet` has not run again.

- **Expected failure.** TestLaunchOnManyNodesAndGatewaysKeepsItsLatency, which has small caches. It asserts the promise on one machine, and can pass there.

## Cancelled fills prolong an overload

`gimbal-lab bench launch-1000 --scale 0.1 --duration 12s --seed 9521 --set settle=0s --set cluster.gateways=12 --set cluster.cache_mb=20` shows both symptoms on about 5 cores:
6.3% of the reads failed, and eight gateways counted 194,011 budget refusals beside 349 probes. Without the events, its ratio was 1.56.

- **Wrong guess: that probes spend the budget.** At one per 5 ms they can take 1.8 MB/s, where a gateway of `fleet` has about 8. A refused hedge is also counted again at each check.
- **Cause.** A fill was cancelled if its next check would be overdue, which on slow links is after 300 to 400 ms. The gateway then asked the nodes for the stripes that the owner
  was already awaiting, and skipped that owner. Both lengthened the backlog, as did the hedges that it provoked.
- **Fix.** A fill gets its full three quarters of the time, and 3 s while a fetch from the nodes would not fit in the last quarter. The owner's timeout is 3 s too, so a retry can join the fill.
  All three cases of `TestFillBehindABacklogIsNotRepeatedAtTheNodes` fail without it.

The builds alternated, with `--skip-control`, on 32 shared cores with a load average of 90 to 145. That probably inflated the first old run; two earlier ones failed 6.3 and 7.6%.

| | Before | After |
|---|---|---|
| Failed reads, % | 44, 7.7, 7.0 | 0, 0, 0 |
| Background p99, ms | infinite | 717, 784, 630 |
| Responses with 503 | 13,502, 6,153, 6,224 | 1, 11, 2 |
| Failed fills at eight gateways | 299, 254, 286 | 0, 0, 0 |
| Their budget refusals | 774,396, 378,983, 241,432 | 123, 136, 229 |

One further run with its control runs had ratios of 2.26, 2.24 (cold) and 2.03 (crowd).

- **Cost.** While fetches from the nodes take over a quarter of a read's remaining time, a fill at an owner that is cut off from the nodes waits 3 s, and its read gets 503 meanwhile (bug 517).
- **Not adopted.** A hedge delay of up to 600 ms during a backlog. Alone it failed 8.4% of the reads. Together with fills that always wait 3 s, it gave a p99 of 565 ms against 605. One run each.
- **Still open.** Fetches of `fleet` are several times faster, so its 3.08 may have another cause. Neither it nor the expected failure has run with the fix.

## At `7fe9fc10`

`fleet` [kept its limits on two seeds](../benchmarks/fleet-breakdown.md#the-second-table), with a worst ratio of 2.99, on VMs that were selected for little steal time. The bug stays open for that margin, and because a gateway
whose VM is starved still refuses its reads, which failed up to 0.2% of a control run's.

Refusals now yield the cores, which lets such a gateway recover in more cases, but not in all ([overload.md](../design/overload.md#the-gateway)).

At `0416ac3d`, `fleet` passed on two seeds, and failed 0.84% of its reads on a third, nearly all at one starved gateway. [Its table](../benchmarks/fleet-breakdown.md#the-third-table) has the figures.

Two causes have since been removed, as bugs [7820](bug-7820-backlog-outlasts-a-shortage-of-cores.md) and [7821](bug-7821-gateway-serves-abandoned-reads.md). A storm of retries at a starved gateway still lasts,
also with [four further policies](../design/overload.md#a-starved-gateways-hidden-queue).

At `5e95acd6`, with those fixes and that of [7840](bug-7840-gateway-never-starts-to-read-copies.md), one to nine gateways collapsed in each run of the full fleet ([the fifth table](../benchmarks/fleet-breakdown.md#the-fifth-table)).

[Bug 8243](bug-8243-starved-gateway-closes-its-window.md) lets a gateway recover from a pause with less CPU time. Near its capacity it still does not, and [a model](../design/overload.md#what-remains) shows why. `fleet` has not run with that fix.
