# Bug 7820: a backlog at the nodes outlasted a shortage of cores

- **Found by** a benchmark at d74b435e on a contended host, and reproduced with the scenario `half-cores`.
- **Symptom.** After the cores had returned, fetches took up to 8 s, and 29 to 46% of a run's reads failed.
- **Causes.** Late timers left the nodes' uplinks idle. Fills from a peer's cache removed the slower fetches from the admission window. The checks of the waiting requests took the cores.
- **Fix.** An uplink queues enough for its timer's lateness, the window allows for the nodes' queue, and checks become rarer with a request's age. [overload.md](../design/overload.md#a-cluster-that-loses-half-of-its-cores) has the figures and the costs.
- **Limit.** On cores that are about 90% busy before the shortage, the cluster still does not recover. That remains part of [bug 509](bug-509-fleet-latency.md).
- **Tests.** `TestLateTimerLetsReadsQueueEnoughToKeepTheLinkBusy`, `TestOvertakenFetchStaysInTheWindowWhileTheNodesHaveAQueue`, `TestRequestInALongQueueIsCheckedRarely`.
