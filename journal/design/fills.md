# When a fill pays

## Problem

A fill was allowed to add as much time as a fetch from the nodes takes. That had two faults. At rest on separate machines, it raised the p99 of a
tenth of `fleet` from 21 to 27 ms and saved no CPU time. And `gateways` still broke its limit in the first 20 s. Earlier trials: without fills, `launch`
exceeded 3 on 14 of 24 seeds, and with fills only above 10 ms of queue on 10 ([read-path.md](read-path.md#fills)).

## Method

A patched lab kept one full-size `gateways` cluster, and restarted the gateways for each launch, after a warm-up of 2.5 to 5 s. The measure is the
count of background reads above 26 ms, three times the control's p99. The first 20 s have room for about 270, or 150 cold ones.

Machine A had other work, which was capped at 0.75 core during each launch unless noted. Machine B ran nothing else. Both have 32 virtual cores. The same code gave
514 to 564 on A and 194 to 250 on B, so only the rows of one table are comparable.

## Where the time goes

| Period of the launch | What limits it |
|---|---|
| 0 to 70 ms | Node links. Fetches arrive at up to 3,600/s, and the links carry 2,900. A sliver waits 12 to 20 ms, and the slowest of 22 about 28. |
| 100 to 300 ms | Gateway links. 3,900 fills/s and 4,700 responses/s fill them, until skipping moves 1,000 to 1,500 a second to the nodes. |
| Throughout, on A | Cores: gateways take 14 to 16, nodes 9, the lab 2 and the controller 1. Node threads waited up to 55 ms behind a gateway's. |
| 0.1 to 1.5 s, on A | The epoch adds 4 to 6 cores of handshakes, index sync and copies. |

So even with perfect fills and free cores, about 100 reads are slow by estimate, which is two thirds of the cold allowance. The gateways' profile is flat: the largest
items are decryption (0.5 core), copies (0.7), BLAKE3 (0.3) and encryption (0.3).

## The limit on a fill's overhead

| Rule | `gateways` on A, 5 s | Elsewhere |
|---|---|---|
| One node fetch | 991, 1,309 | Tenth of `fleet`: p99 21 ms without caches, 27 with them, ratio 2.17 (seed 102) |
| 2 ms, or one node fetch for 2 s after the median node had a queue | 3,360, 4,453 | Fills fell from 142,000 to 28,000 on a tenth with 120 gateways |
| 2 ms, or the excess of the fetches' mean time over its usual value | Equal to the first row, within the noise | Tenth: control p99 20.5 ms, ratio 1.14 (seed 2601). `launch-wide`: cache ratio 1.39 (seed 2604) |
| **The excess over 4/3 of the usual value, and probes count twice** | Not compared | [Benchmarks](../benchmarks/benchmarks-d074020.md#against-the-first-version) |

The second rule has a stable failure. Busy cores raise the overhead without any queue on the links, so fills stop, and the fetches that replace them cost more CPU time. The third
rule's tenth also has the hedge below and cheaper node writes. A peer's first sample now replaces its mean, and gateways connect ahead, because
with 120 gateways each of 14,280 pairs had learnt its overhead through reads.

## A timeout instead of a race

A late fill used to keep running beside the fetch from the nodes. It is now cancelled, as whole copies already were. That removed 115 lines and all concurrency
in a fetch's sink. Only 1 to 7 fills of 6,000 time out in a launch of `gateways`, so its effect on latency was not measurable there.

## Hedging the last requests

Each gateway finds each slow node through one hedged read. With 120 gateways and 67 faulty nodes, that is 0.8% of the first 20 s, so the fleet's p99 is the hedge delay plus a fetch.
The last sixth of a fetch's requests is now hedged after a third of that delay. On a tenth with 120 gateways, the p99 without caches went from 29.7 to 26.6 ms (seed 105, one run each), and late
requests from 3,700 to 9,900. In `gateways` it changed nothing measurable (416, 701, 435 against 445, 370, 478).

## Without an established gain

On B, with a rotation and 12 s per launch:

| Variant | Slow reads |
|---|---|
| Unchanged | 250, 228, 194 |
| Receivers start within 3 s instead of 0.3 | 201, 195, 170 |
| Also full cache weight for a stripe that its owner had cached | 253, 213, 232 |
| Instead twice the overhead limit | 198, 299, 208 |

The later start won all three rounds here, and none clearly on A (477, 543, 683). It is not adopted: it also delays acceptances, and its cost in `churn` is unmeasured. It is the first thing to try next.

On B, without the rotation and with 1 s per launch:

| Variant | Slow reads |
|---|---|
| Unchanged | 361, 260, 191, 182 |
| A weight of 1/3 instead of 1/8 for an overhead sample | 70, 257, 266, 143 |
| A reported queue is assumed to drain at a quarter of the link rate | 142, 245, 169, 182 |
| A filled stripe has 3/4 of the cache weight instead of half | 178, 220, 132, 231 |
| Fills bypass the gateway's uplink scheduler | 229, 323, 307, 138 |
| A gateway's own outstanding bytes count three times | 354, 268, 246, 114 |
| The second, third and fifth together | 365, 313, 319, 245 |

- **Wrong guess:** that skipping owners reacts too slowly. Every faster rule moved more reads to the nodes, at several times the CPU cost. A limit of a quarter of a node fetch plus twice the
  queue gave 375, 709 and 411 on A, against 445, 370 and 478.
- **Wrong guess:** that a launch should enter every cache at once. At full weight, filled stripes evicted the owners' own: 243, 228 and 354 on A, against 206, 214 and 243.
- The estimated queue was 2 to 5 ms while slivers waited 20, since a report is assumed to drain with no further arrivals. The third row corrects that, but also feeds deferral, and was not tried in `busy-cores`.
- Deferral cannot help blobs of one stripe. Newest-first admission could put the backlog on a third as many reads, by estimate, which would then wait 300 ms instead of 50.
- Runs on A beside uncapped builds gave 237 to 1,410, whatever the variant.

## Size

`gateway` without its writes, `fetch`, `cache`, `admission` and `download` have 6,465 lines, down from 6,805. `40aec3d` had 5,304. Fairness by address, audiences, paced
streams, whole copies and the access log are new since then, and no further mechanism was found that could go without a measured loss.
