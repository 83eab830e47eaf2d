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
