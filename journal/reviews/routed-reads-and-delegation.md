# Review of the routing client, delegated misses and early tickets

On real processes, on a machine with a load of 150 to 350, so no latency here is a benchmark. Every byte was compared.

## The routing client

Three bugs, all fixed in 1b3bf0ca: [moves without progress](../bugs/bug-6160-download-alternates-between-gateways.md), [a wait beside a restarted gateway](../bugs/bug-6161-read-ignores-restarted-gateway.md)
and [a probation without end](../bugs/bug-6162-idle-reader-prolongs-probation.md).

| Tried | Result |
|---|---|
| A Go program on four and on two gateways, which were paused, stuttering, throttled or cut in mid-body; 100 KB to 36 MB, ranges, private blobs, checksums. Before the fixes. | No error or wrong byte. Each gateway got its share back within 5 s. |
| `get --route`, `site get --route`, a consumer of 2 MB/s and ranges through `gimbal-s3 --route`, twice for 70 s, while one to three of four gateways were killed and restarted, paused or stuttering | 8,160 right reads, no error. All 222 reads of a private blob without a token failed. |
| Every gateway becomes 300 ms slower | Right answers, with 1.4 times the bytes for the first 3 s: a request that finds its gateway silent is hedged. Not changed. |

## Delegation and whole copies

`gimbal-lab check` has no capped links, so it hardly reaches fills and delegation. The *forced* runs used a patched build, in which both links always count as limited, and a peer may add 100 or 200 ms.

| Run | Result |
|---|---|
| `check`, seeds 6161 and 6162 (lean), 3 minutes each | No violation in 52,135 requests |
| Simulation, seeds 616001 to 616100 | None failed |
| Forced `check`, seed 6164, 4 minutes, five gateways | No violation in 34,329 requests; 1,656 reads were served by a fill and 59 by a recall |
| Forced `check`, seed 6163, 4 minutes, node links of 40 Mbit/s | No violation in 24,371 requests, but **the run failed**: two minutes after the last fault, one node still lacked 320 pairs of five slots. The machine's load was 350. Not traced, and not repeated. |
| Forced, four gateways, one pausing; 60 blobs blocked and 60 deleted under load | 14,000 delegations. The last served read began before `block` returned, and 11.4 s after the deletion. No private blob was served. |
| `gateways --scale 0.16` with `gateway_link_mbit: 1400`, seed 6165; one gateway paused, killed and stuttering | 2,627 delegations. No wrong answer, and no failed read at the other gateways. |

Gateways are trusted, so none lied. Nodes did, in the checks.

## Tickets

Five responses of 40 MB through an edge, with signed tokens. Both gateways were paused from 77 s to 146 s.

- Those whose tokens expired after 8 s and 82 s were completed after the outage, if their clients paused too. A client that reads on during the outage is reset.
- A revoked issuer, a block and a deletion each ended a response that was over a minute old, and so had a ticket.

The fix of bug 5940 was only read.
