# Bug 7274: the status page omitted the reads of edges

- **Found by** a tester, at d74b435e (`use-status-page-omits-edge-reads`).
- **Symptom.** At 92 reads/s through an edge it showed 0, and "Everything works" while every edge was down.
- **Cause.** Only gateways reported their reads, so an edge's hits were missing.
- **Fix.** An edge sends its rates with each report, and a gateway records the latency of an edge's miss as `edge_read`, so that it counts once. The count of failed reads is labelled as the gateways', and a warning replaces "Everything works".
- **Cost.** An edge gathers its metrics once per poll, as a gateway does.
- **Test.** `TestStatusPageCountsTheReadsOfEdges`.
