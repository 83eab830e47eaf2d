# Copies before fills

## The question for a tenth of the fleet

On the [full fleet](../benchmarks/fleet-breakdown.md#what-stands-in-the-way) 92% of the misses were fills, and the steady p99 was 1.2 to 1.7 times that without caches. A read that passes two gateways meets the delays of two machines.
One machine has neither separate cores nor round trips, so it cannot show that. On a tenth of the fleet, which has the lowest p99, steady and in a launch: fills first, no fills, or a fill only where no whole copy serves the read?

## On a tenth of the fleet

`fleet --scale 0.1` without the cut-off, on 27 VMs of 4 cores with round trips of 2 ms or more. **They had 16 to 27% of steal time, which set every p99.** Separate runs therefore said little:

| Seed | Fills first: steady; launch p99, ms (steal time) | Copies first | No fills |
|---|---|---|---|
| 29210 | 50; 104 (20%) | 120; 79 (17%) | 368 and 84, as the runs without caches |
| 29211, a third of the corpus | 80; 180 (19%) | 235; 224 (27%) | 100; 110 (20%) |
| 29212, the same | 56; 115 (19%) | 68; 84 (17%) | |

So a patched build changed the rule every 5 s, in two runs of 150 s (seeds 29213 and 29214). The crowd, the rotation and the slow links began at 60 s. The table has the middle 3 s of each interval, so it
shows the state after a launch's first seconds. Each rule inherits the caches of the one before.

| | Fills first | Copies first, then a fill | No fills |
|---|---|---|---|
| Steady: median, ms | 14.4, 15.1 | 13.9, 16.0 | 14.8, 17.0 |
| p99, ms | 71, 127 | 76, 93 | 69, 96 |
| Cores of the gateways; of the nodes | 7.8; 5.8 | 5.4; 7.1 | 5.5; 8.2 |
| With the crowd: median, ms | 17.9, 18.6 | 16.8, 16.5 | 16.2, 15.9 |
| p99, ms | 80, 85 | 90, 89 | 92, 84 |
| Cores of the gateways; of the nodes | 9.2; 7.7 | 6.5; 8.6 | 6.3; 9.4 |
| The nodes' traffic, Gbit/s | 5.5 | 7.3 | 7.5 |

**The tenth shows no difference in the p99,** whose intervals vary by a factor of two and more under one rule. Copies first take 30% less of the gateways' CPU time, and 8 to 11% less in all. The full fleet's
slowest reads were on starved gateways, and its run without caches, which reads copies, had the lower p99 on both seeds. That is the reason to expect a gain there; it has not been measured.

## On one quiet machine

`fleet --scale 0.05` for 15 s without the cut-off, with 60 gateways of 10 MB and a crowd on 15 blobs, so that a holder gets the full fleet's rate of requests. 32 cores; the builds alternated on seeds 29220 to 29222. The first run
of fills first had 120 gateways, and did not end within 85 s.

| | Fills first | Copies first |
|---|---|---|
| Median; p99, ms | 4.5, 5.2; 20.1, 20.5 | 8.7, 8.7, 8.8; 23.4, 23.6, 24.6 |
| p99 of the first 3 s; of the crowd, ms | 19.9, 20.1; 3.3, 3.8 | 24.8, 24.8, 28.8; 18.2, 17.9, 22.2 |
| Cores | 10.9, 11.8 | 10.3, 10.4, 10.6 |
| Node bytes per byte | 0.39, 0.41 | 0.65, 0.65, 0.66 |
| `gateways` for 20 s, two seeds: p99, ms | 18.2, 24.1 | 18.6, 25.1 |

**Wrong guess: that a copy should always go first** (the commit "Ask for a whole copy before a fill"). Where a fill takes 1 ms, a hit at the owner saves the copy's 10 ms on its link, and the caches add up.
`gateways` is the same under both rules, since its links are too slow for copies.

## The rule

1. The owner, if it has lately added at most 2 ms.
2. The whole copy.
3. The owner under the [earlier limits](delegated-misses.md), if there is no copy to ask or its holder declines at once. So a launch's hot holders and large blobs still spill over to fills.
4. The slivers. A copy that times out goes straight here, since the owner would wait for the same holder.

That is fills first on the quiet machine, and copies first on the fleet's network or between starved gateways. A fetch that another gateway waits for never turns into a fill, which could wait for itself.
The periodic sample of the slivers now skips the fill too, and any fetch of slivers postpones it.

**The combined rule ran in neither set-up above.** Its one run was `fleet --scale 0.03 --duration 24s` on a busy machine (seed 29200): 0.37 fills per read against 0.39 before, a p99 of 38 ms against 36, and no failed read.
Two runs with 60 gateways on that machine did not end within 75 s, and neither had one of the earlier build with 120.

**Not built:** filling only blobs that are likely to hit. With 120 gateways, each sees a blob of a launch for the first time, so only its holder or its owner can tell. The gateways' memory beyond their caches was
141 to 156 MiB on the tenth under every rule, so the full fleet's 1 GiB is presumably that of its starved gateways.
