# Bug 5101: An idle edge far from its gateways admitted four misses per round trip

- **Found by:** The access log of `edge-distant`, whose first reads waited up to 500 ms for admission.
- **Symptom:** Of 30 concurrent misses of 20 KB over 80 ms, the last took 595 ms and two were refused, in virtual time.
- **Cause:** The admission window starts at four fetches and grows once per fetch time, which suits nodes that are 1 ms away.
- **Fix:** It starts with one more fetch per 2 ms of the round trip, unless reads are being refused.
- **Tried:** A flow's window of at least two round trips. `TestViewersOfADistantEdgeKeepTheirRate` passes without it, since each stream's first fetch measures the delay.
- **Test:** `TestBurstOfMissesAtAnIdleEdgeCrossesTheLinkOnce`.
