# Bug 5284: An edge suspended healthy gateways in turn

- **Found by:** A model of `route.Selector` in virtual time, after the lab's generator had suspended seven of eight gateways.
- **Symptom:** With eight equal gateways, hits of 1 ms and misses of 30 ms, 48% of the reads left their owner, and up to seven gateways were suspended at once.
- **Cause:** The selector compared geometric means, which depend on the share of hits. A diverted read is a miss, so a suspension raised the means of the
  substitutes. A returning gateway then looked fast, since its hits end first.
- **Fix:** It compares averages that fall 16 times more slowly than they rise, and so follow the misses. The delay of a hedge still uses the geometric mean.
- **Test:** `TestEqualGatewaysKeepTheirKeysAlthoughHitsAndMissesDiffer`, which failed without it.

The model has eight gateways and 1,000 reads/s for 30 s, and hits take 1 ms. The table has the share of the reads that left a healthy owner, from one seed.

| Option | 50% hits, misses of 30 ms | 80% hits, 100 ms | 50% hits, misses of 2 or 100 ms |
|---|---|---|---|
| Geometric mean | 48% | 23% | not run |
| Separate means for hits and misses, which needs a flag in the reply | 0.4% | 1.1% | 40% |
| The same, ignoring samples during a suspension | 0.4% | 0.9% | 40% |
| One average that falls 4 times more slowly | 0.3% | 25% | 41% |
| 8 times | 0.3% | 15% | 15% |
| 16 times (chosen) | 0.3% | 1.3% | 0.0% |

The cost: a gateway that is 20 times slower got 0.2% of all reads instead of 0.1% with misses of 10 ms. With misses of 100 ms it got 0.9% instead of 5.8%.
