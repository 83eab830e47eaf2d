# Review of cheap fills, shared delays and tickets

Model-tested at d8937518, on a shared and overloaded machine. It found [bug 5800](../bugs/bug-5800-ticket-request-waits-for-paused-gateway.md).

## Real processes

Four nodes, three gateways and an edge had caches of 24 MiB, so entries were evicted throughout. The gateways and the edge were built with the race detector, and with a `bufferpool`
that clears each returned buffer and panics on a second `Put`. 16 clients read 160 public and private blobs of up to 20 MB, and compared every byte. Half of the reads went to one changing
blob, so that fetches were shared. A third were ranges, and a quarter had a timeout of a few round trips or less. A proxy carried the fills. Each fault lasted 9 s.

| Setup | Faults of one gateway | Complete reads | 503 |
|---|---|---|---|
| A local edge | Connections reset, cut off, paused, running for 50 of every 500 ms, killed | 107,021 | 0 |
| An edge 80 ms away, with up to 11 connections per gateway | The same | 52,016 | 14, all while one ran for 50 of every 500 ms |
| Format 2, with one gateway of 81d8f49 and two new ones, all of which filled | Connections reset, cut off | 59,822 | 0 |

There was no wrong byte, truncation, false 404, private content without a token, data race or second `Put`. 25 s after the local run, `read_memory_bytes` was 0 everywhere. The simulation passed seeds 580000 to 580100.

**The 503s are older than these changes.** In four concurrent pairs of runs of 54 s, 9176502b had 31 and d8937518 had 33, in about 180,000 reads each. Three earlier runs of d8937518 had 20, 3 and 6, and two of 9176502b had 3 and 1.
Of the 64, 50 were reads that expect a 404. Such a read repeats a fetch that it has joined, so it probably meets two pauses within its 800 ms.

## Two tests

- **`TestEdgeSkipsAGatewayThatKeepsPausing` is sound.** It had 23 slow reads in each of 60 runs, and allows 29. Without the suspension it has 88, without the repeated probe 74, and without both 56.
- **`TestFloodOnNewConnectionsIsPacedAndDelaysNoValidToken` is stricter on delay, and weaker on cost.** It fails with a penalty per address, and with half the delay of a refusal. The flood now gets 949 verifications, which
  the earlier bound of 702 forbade, and their number grows with the senders. [Bug 5680](../bugs/bug-5680-flood-refuses-neighbours.md) states that cost. A queue at three times its rate fails only `TestFloodOnOneConnectionDelaysNoOther`.

## Leads from reading

Both were reproduced later: [a stale record opened an S3 object](../bugs/bug-5940-stale-record-opens-s3-object.md), and
[an outage at a token's expiry ended a response](../bugs/bug-5941-outage-at-expiry-ends-response.md).
