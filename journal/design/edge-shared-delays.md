# An edge, when all gateways are slow

## Problem

[Bug 522](../bugs/bug-522-edge-launch-on-busy-cores.md). `gateways-edge --scale 0.25` with half of its corpus needs about 3.3 cores. Confined to 4, no read failed. On 3, 8 to 13% of the background reads did, after
38,000 to 53,000 refusals. The edges had suspended half or more of the gateways, and sent 2,400 to 3,300 hedges beside about 4,000 fetches from the nodes.

- **Every miss looked slow,** because it was compared with the substitute's mean, which is mostly hits. Hits earned the budget of hedges, and misses spent it.
- **A suspension turns hits into misses,** at several times the CPU time, on the same cores. So does a hedged refusal, which also caused a suspension.
- **Two admission windows were in series.** Fetches that waited for a gateway's filled the edge's, which then refused reads that a gateway had cached.

## Options

Real processes near their limit varied more between equal runs than between variants. So `TestShortageOfSharedCoresEndsWithItsCause` models it in virtual time: 2,000 misses take 90% of one shared
resource, and 130% for 2 s, beside 4,000 hits. Two runs each:

| Variant | Failed reads | Refusals | Recovers within 7 s |
|---|---|---|---|
| Before | 5, 6 | 4,810, 5,555 | No |
| Compare with the substitute's high latency | 12, 7 | 5,446, 7,007 | No |
| No hedge of a refusal | 22, 14 | 6,520, 5,296 | No |
| No admission in the edge | 15, 22 | 5,286, 6,393 | No |
| At most a quarter of the gateways are suspended | **150, 171** | 18,146, 18,121 | No |
| (N) A fetch that waits for a gateway's admission leaves the edge's window | 7, 26 | 7,573, 7,724 | No |
| (P) A miss is hedged as slow only at a suspended gateway | 2, 5 | 4,206, 4,555 | No |
| (F) Gateways report how slow their fetches are, and a wait for nodes or admission counts only beyond four times the substitute's | 26, 10 | 3,014, 3,092 | Yes |
| F and P, but a wait for admission counts in full | **462, 504** | 25,670, 30,957 | No |
| **F, P and N** (chosen); F and P | 0, 0 | 534, 534 | Yes |
| No diversion for load at all, as the bound | 0, 0 | 534, 534 | Yes |

**Wrong guess:** the usual cap on suspensions. Once all are suspended, no substitute is healthy, hedges stop and keys return to their owners. The cap removed that brake.

N matters in a lasting overload. On 2 cores, with five seeds on a quiet machine, 62 to 2,218 of the crowd's reads failed before, 199 to 2,148 with F and P, and 6 to 321 with N too.
**No variant helped the background reads there,** of which about 30 to 70% failed, also without any diversion. The clients' 27 attempts then cost the cores that the nodes lack.

## A gateway that keeps pausing

`edge-faults` had a ratio of 3.1 while one gateway ran for 50 of every 500 ms, because it returned with each answer to a probe. It is now suspended if it is still silent when its hedge wins.
That alone was worse in `TestEdgeSkipsAGatewayThatKeepsPausing`, with 74 slow reads against 56, of up to 460 ms: every probe included a pause, so the estimated round trip grew. A late probe is now repeated at once. Together they give 23, of up to 46 ms.

## Retries on starved cores

Two attempts to keep the goodput of a lasting overload failed. Both ran on reserved cores of a shared machine, once per cell.

**An edge that passes on only a client's first, second, fourth and so on retry** of a refused read (the commit "Try passing on fewer retries of a refused read", removed in the next). In virtual time it cut the calls to the gateways from 8,628 to 2,683, but 8% fewer reads succeeded,
and 4 reads of `TestShortageOfSharedCoresEndsWithItsCause` failed. `gateways-edge --scale 0.25 --set corpus.size_mb=400 --duration 16s`, generator included:

| Cores | Failed reads without; with it, % | Background p99, ms |
|---|---|---|
| 3 | 0; 0 | 1,277; 2,666 |
| 2 | 89; 92 | infinite |

On 2 cores nearly all failures were timeouts, and even a hit in an edge took 0.9 s, of which the edge's handler took under 0.1 ms. No rule inside the process can shed what waits for a core before it.

**Refusing after 400 ms instead of 50** unless the nodes' links have a queue. `fleet --scale 0.02 --duration 20s --set cluster.gateway_cores=1 --set cluster.gateway_throttle=X` gives one gateway 800 reads/s, which need 0.33 of a core.

| Its share of a core | 0.5 | 0.45 | 0.4 |
|---|---|---|---|
| Its clients' failed reads, % | 0 | 0, 0, and 22 in a run of 15 s | 68 |
| With the later refusal | 60 | 51, 69 | 74 |

The change acts only after a first refusal, so the difference in the first column is chance or that of the cores. It shows that the collapse lasts either way.
By estimate the 27 refusals of a read cost about three times as much as serving it, and in a collapse 46% of the fetches were of slivers instead of 27%, with nine times the hedges.
So **a gateway whose clients retry blindly needs about 1.5 times its mean CPU time.** Untried: ignoring the gateway's own pauses in the timeouts of copies and hedges.
