# The launch's tail after the background pacer

`2c4fb63c` precedes the [pacer](../design/background-pacing.md), cheaper fills, lasting copies, reports of late nodes and the new cache policy. `522e716f` has them all.
*Strict* is `522e716f` with a target of three times the baseline and at least 0.4 ms, instead of eight times and at least 1 ms. It is not committed.

## `gateways --duration 20s --set settle=0s --skip-control`

Seeds 27411, 27412 and 27413, with the three builds in turn on a quiet 32-core VM. Steal time was under 1%, and no counted read failed. Without control runs there are no ratios.

| | `2c4fb63c` | `522e716f` | Strict |
|---|---|---|---|
| Background p99, ms | 40.0, 34.1, 25.8 | **56.7, 34.5, 30.6** | 38.1, 38.1, 25.6 |
| The same from 10 s on | 35.2, 19.7, 21.6 | 62.0, 29.4, 20.3 | 33.5, 28.5, 22.7 |
| Handover, Mbit/s | 163, 247, 287 | 316, 317, 362 | 271, 210, 294 |
| Cores | 19.8, 19.1, 18.8 | 19.1, 18.4, 17.7 | 17.7, 18.0, 17.3 |
| Storing the corpus, s | 80, 71, 66 | 56, 54, 50 | 54, 50, 48 |

**The unrouted launch gained nothing, and its p99 was higher on every seed.** The cores that cheaper fills and unbypassed slow sources save go to a faster handover.
One pair with control runs (seed 27401) had ratios of 4.58 before and 6.82 after, but 0.6% and 10.7% of steal time.

## `busy-cores --set duration=40s`

Seed 27431, one run each, on an otherwise idle 32-core VM whose host was contended unevenly. This has the defined notice of 20 s.

| | `2c4fb63c` | `522e716f` | Strict |
|---|---|---|---|
| p99 during the pre-copy, ms; ratio | 23.9; 1.07 | 43.8; 1.87 | 27.1; 1.21 |
| p99 during the launch, ms; ratio; cold ratio (must hold: 3) | 56; 2.52; 2.81 | **191; 9.38; 10.6** | **89; 3.57; 4.07** |
| Steal time, % | 0.9 | 8.9 | 3.5 |

The steal time has the same order as the results, so their size is not established. Their direction agrees with the quiet runs of [bug 5740](../bugs/bug-5740-launch-on-busy-cores.md).

## Conclusion

The strict target recovers most of the loss in `gateways`, but not the "must hold" of `busy-cores`. In `TestBackgroundWorkTakesAboutHalfOfTheIdleCores` it leaves background work 29% of the idle cores,
where the goal is 60%. So no fixed target serves both. The earlier throttle reacted within 150 ms, and the pacer's rate does within 1.5 s. Untried: a faster decrease when the reads' own rate rises,
and a bisection of `busy-cores` over the other changes.
