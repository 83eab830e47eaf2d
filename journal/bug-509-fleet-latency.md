# Bug 509 (open): p99 in a launch on 1,000 nodes

- **Found by** the benchmark `fleet` at d074020, on separate machines: 3.08 in the first 20 s on one seed of two, with 0.7 million hedges and probes refused for lack of budget.
- **Suspected cause.** Each of 120 gateways finds each slow node by its own hedge, and probes spend the hedges' budget ([scale.md](scale.md)).
- **Tried.** A separate budget for probes, with `bench launch-1000 --scale 0.25 --set cluster.gateways=12 --duration 24s --set settle=0s`. The two builds alternated on a quiet machine with 32 cores:

| Background ratio in the first 20 s, by seed | 8401 | 8402 | 8403 |
|---|---|---|---|
| 6e8740f | 0.92 | 0.92 | 0.66 |
| With the separate budget | 1.02 | 0.94 | 0.66 |

That cluster does not show the bug, so the trial says nothing about the change, and it is not adopted. The caches of 12 gateways held the whole corpus, and no read was cold.
`fleet` has not run again.

- **Expected failure.** TestLaunchOnManyNodesAndGatewaysKeepsItsLatency, which has small caches. It asserts the promise on one machine, and can pass there.
