# Routing in the clients

## Problem

In `gateways`, 76% of the slow reads are fills, and every gateway caches the same blobs. A prototype in the load generator, which sent each blob
to one gateway, lowered the p99 from 30-43 to 10-14 ms. It knew the gateways' names, and did not hedge.

## Names

| Option | Result |
|---|---|
| Hash the URLs | Clients, edges, fills and `prewarm` would disagree on the owners, and so would two clients that spell a URL differently. |
| The caller lists each gateway's ID | The browser client does that, since `getUrl` must answer at once, and a page cannot open 120 connections. |
| **Ask each URL for its ID** | One `HEAD /readyz` per gateway before the first read, which also opens a connection. Chosen for Go. |

## Telling a slow gateway from slow nodes

A gateway sends nothing until it has verified up to 10 MiB, so a late response says little. Suspending by the latency of reads had suspended
seven of eight gateways ([lab-scenarios.md](lab-scenarios.md#routed-reads)). The client uses three signals instead:

- **Silence.** A probe shares the gateway's link and cores, but not its wait for the nodes. A hedge after an unanswered probe adds no load, so it needs no budget.
- **Overhead.** `Server-Timing` gives the gateway's own time, so the rest of a response's time is the link's. A gateway is suspended only if that is slow in about four recent
  samples, and in a larger share than at the others. A client that is short of CPU time sees all gateways slow, and so suspends none.
- **A hedge on time,** after 80 ms plus 16 mean responses and within 5% of the reads, for a gateway that answers probes and delays reads.

A routed read has `X-Routed`, or a substitute would fill from the very owner that the client avoids. A load balancer needs the header too, because its hash is another.

## The resulting rules

| The owner | The client |
|---|---|
| Refuses the connection, or answers `unavailable` | Asks the next gateway in the blob's order at once. |
| Is silent, also to a probe | Asks the next after 50 ms plus eight usual round trips, and resumes a download there; later if that one is slow too, or the download has just moved. Returns once a probe is answered promptly. |
| Answers far later than usual, or stalls in a body of up to 10 MiB | Asks the next, for at most 5% of the reads, and sooner if the owner was slow before. |
| Is slow or overloaded more often than the others | Avoids it for 0.1 to 5 s at a time, and then sends it one read at a time until it is fast. |
| Has over 16 open reads plus three times the others' mean | Sends further ones to the next, so a very hot blob spreads. |

The browser client sends no probes. It asks the next gateway after a failure, or within the same budget of 5% after 0.3 s plus four mean responses, and avoids the loser for 10 s.

## Results

`--duration 20s --set settle=0s` at full size on a quiet machine with 32 cores, seed 55602, one run each. Background reads:

| Scenario | Control, test p99, ms | Ratio: all, cold, with the slow gateway | Hits | CPU ms per read |
|---|---|---|---|---|
| `gateways`, without the slow gateway's clients | not run, 38.8 | | 60% | 4.07 |
| `gateways-routed`, every read | 10.7, 13.7 | 1.28, 1.37, 1.14 | 81% | 2.79 |

The seven healthy gateways served 16,300 to 18,700 reads each, so none was suspended for long. The p99.9 was 102 ms against 73.
On a machine with a load of 75, an earlier build failed 3% of the reads at `--scale 0.3`: every gateway refused fetches while the nodes' links were at 27%. That was not traced.
It had no comparison with the other gateways' slow share yet.

## Slow gateways among 120

On the [full fleet](../benchmarks/fleet-breakdown.md), about 5% of the gateways ran on starved VMs, and every routed client had a p99 of 2 s (bug 6060). One client sends each of 120 gateways
five reads a second, so it learns slowly, and pays for each lesson with a read. `TestFewSlowGatewaysDoNotSetTheTail` models that in virtual time, with the fleet's delays. Without a fault its p99 is 62 ms.

| 6 of 120 gateways are | p99 before, ms | After | The change that the case needs |
|---|---|---|---|
| Collapsed: 1.2 s to answer anything | 801 | 63 | The wait for an answer follows the round trip of all gateways. It had followed the gateway's own, so the slowest got the longest. |
| Congested: 0.4 s, varying widely | 311 | 65 | A late answer to a probe no longer ends the avoidance. |
| The same, but others every 5 s | 443 | 67 | The first |
| Losing a quarter of their packets | 205 | 88 | A stalled body is resumed elsewhere, and one slow sample cuts that gateway's hedge delay to a quarter. |
| Throttled: each body takes 0.3 s | 114 | 70 | A gateway that returns from a suspension gets one read at a time. |
| Refusing their misses as `overloaded` | 234 | 73 | A refusal counts as a slow sample, relative to the other gateways' share. |

The last column is by reasoning: the changes were measured only together. With 1 of 8 gateways, the p99s fell from 82-427 ms to 65-72.

The model does not reproduce the fleet's 2 s, so the gateways there were worse than its worst case, or more.

### A busy client

A client that is short of CPU time sees every gateway as silent. In the model, reads take 80% of its time, and it stops for 400 ms every 4 s. With 120 gateways **it collapsed, before and after the changes above**: hedges
and probes added 85% to its requests, and over half of the reads timed out. The fleet's starved generators failed nearly all their reads too, and so did one starved run of the lab.

The first version had waited for the lower of the gateway's own round trip and that of all. Each gateway's own needs five probes to follow a delay, and the shared one a tenth of a second, so only that counts now.
And once an eighth of the gateways are avoided, a further silence needs the budget of hedges. With both, the busy client sends 3% more requests and has a p99 of 961 ms. The table's figures moved by at most 6 ms.

**The cost that remains:** when the client's own link stalls for 200 ms in every 2 s, it sends 5 to 7% of its requests to a substitute instead of 2%. A delay at the nodes diverts as few as before (1.5%).
