# Bug 8287: the loss of every edge was only a warning

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** No client of the edges could read, and only `GimbalEdgeNotServing` fired, after 5 minutes.
- **Cause.** `health` ignores edges, and the one rule did not count them.
- **Fix.** `GimbalNoEdgeServing` is critical after a minute in which all edges are down or all reach no gateway. The runbook of `GimbalDiskFilling` has a command that names the nodes.
- **Test.** "edges are critical while all are down, or all reach no gateway" in `deploy/prometheus/alerts_test.yml`.
- **Cost.** None.
