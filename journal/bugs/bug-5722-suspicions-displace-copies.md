# Bug 5722: suspicions of healthy nodes sent a sixth of the reads to the slivers

- **Found by** logging each choice of a holder in `aged-routed`, in no release.
- **Symptom.** Gateways skipped the holder in 17% of their fetches, with hardly any timeout of a copy. Nine tenths of those had a penalty.
- **Cause.** A fetch of slivers suspects its straggler after a few milliseconds, which on busy cores is often a healthy node. The penalty of one hedge delay exceeds what a copy
  may cost, and lasted until a probe, for which the node had to be idle for 250 ms. Meanwhile about three reads of its copies took the slivers, and found new stragglers:
  14 suspicions a second per gateway.
- **Fix.** A suspicion is probed after the next fetch, which is the first of those reads at the latest.
- **Test.** `TestWrongSuspicionEndsAfterTheNextFetch`.

`aged-routed --scale 0.025 --skip-control --duration 10s`, with one rotation, half the corpus and caches of 35 MB, on 16 cores of a shared machine. Each cell is before; after.

| Load average | Skipped for a penalty | Fetches from a copy | CPU ms per read | p99, ms |
|---|---|---|---|---|
| 120; 137 | 26%; 4% | 63%; 82% | 1.46; 1.38 | 155; 143 |
| 111; 84 | 16%; 2% | 72%; 86% | 1.64; 1.51 | 35; 25 |
| 68; 133 | 8%; 27% | 88%; 18% | 1.50; 2.23 | 23; 53% errors |
| 64; 79 | 9%; 1% | 87%; 93% | 1.66; 1.45 | 21; 21 |
| 48; 59 | 9%; 1% | 87%; 90% | 1.51; 1.62 | 21; 24 |
| 38; 43 | 9%; 1% | 83%; 93% | 1.56; 1.52 | 169; 22 |

The third run of the fix shared its cores with a sweep of the simulation. Two runs of the old code on overloaded cores had collapsed too. The first row used a variant with one probe per suspicion, not per report.
The gain in CPU time is within the noise, and the target of 1 ms is not shown. In the [model](../design/shared-suspicion.md#in-the-model) of 100 nodes and 30 gateways,
the p99 went from 4.9 to 4.8 ms with slow links, and from 4.6 to 4.8 ms with paused nodes.
