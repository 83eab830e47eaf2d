# Bug 8340: `putSite` waited 50 s for a paused gateway

- **Found by** a tester, in [the review of proxies](../reviews/proxies-and-s3-retries.md).
- **Symptom.** With routing, `putSite` of 100 files took 52 s instead of 2 s beside one paused gateway of three.
- **Cause.** Writes had no failover before their stall timeout. The attempt to add a reference waited 20 s and suspended nobody, so the upload waited another 30 s at the same gateway.
  With two gateways, the retry then went to the "substitute", which was the gateway that it had just suspended.
- **Fix.** A write that is pending after 0.5 s probes its gateway and another one. If only the other answers, the write is aborted and its gateway suspended. A retry prefers no suspended gateway.
  Hedging the write itself was rejected: it would store each slow upload twice.
- **Cost.** Two `HEAD /healthz` after 0.5 s, and at doubling intervals. A gateway that pauses for over 1.5 s loses the uploads that have just begun.
- **Test.** `web/test/write-failover.test.ts`, whose stall timeout is 10 minutes.
