# Bug 5942: nodes that looked slow took the probes of the suspects

- **Found by** the read model with whole copies, in no release.
- **Symptom.** Without any fault, 19% of the fetches skipped a suspected holder, whose suspicion had not been probed for seconds. Reads of slivers avoided those nodes too.
- **Cause.** A fetch probed only the first holder that looked slow. On loaded links some earlier holder nearly always does, so the fix of [5722](bug-5722-suspicions-displace-copies.md) rarely applied.
- **Fix.** A fetch probes every new suspect among its holders, within the budget. [The numbers](../design/read-cpu-fleet.md#copies-in-place-of-slivers).
- **Test.** `TestSuspectsAreProbedBeforeNodesThatLookSlow`.
