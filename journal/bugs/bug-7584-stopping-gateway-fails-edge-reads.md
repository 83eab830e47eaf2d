# Bug 7584: a stopping gateway still failed reads through an edge

- **Found by** a tester, at a1b8e103 (`retest-clients-rolling-restart`), as a remainder of bug 7272.
- **Symptom.** While two gateways restarted 12 times in turn, 2 to 4 of about 18,000 reads got 503. With 3 s between the restarts, none of 39,000 did.
- **Cause.** A stopping gateway closes its fetcher before its endpoint, so it answered that too few shards were available. After that answer, the edge asks no gateway that it takes for unreachable,
  as it did the one that had just restarted.
- **Fix.** A draining gateway fails such a call instead, which the edge treats like a lost connection. Three runs then had no failure in 61,000 reads. Asking an unreachable gateway after
  every such answer was rejected: a paused one would hold the shared fetch for 10 s.
- **Cost.** That wait can now follow a draining gateway's failure.
- **Test.** `TestEdgeLeavesAStoppingGatewayForOneThatHasJustRestarted`.
