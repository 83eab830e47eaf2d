# Bug 7267: a write never reached the fourth URL

- **Found by** a tester, at 5ebfcd10 (`clients-write-never-reaches-fallback`).
- **Symptom.** With the first three URLs silent, `put` and `delete` failed after a minute, and `get` took 21 s.
- **Cause.** A write waited the stall timeout at each URL. A read counted silent gateways toward its limit of three.
- **Fix.** After a timeout, a write probes the other URLs and continues at the first that answers. A read counts only gateways that answer. The three commands then took 25, 22 and 2 s.
- **Cost.** Up to 2 s of probes after a write's timeout.
- **Test.** `TestRequestsPassSeveralSilentGateways`.
