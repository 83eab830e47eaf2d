# The edge, model-tested

A model that did not write the edge tested it on real processes of one machine, and in virtual time. It found bugs 5280 to 5285, which are fixed. It measured no latency target.

| Tried on real processes | Result |
|---|---|
| 75 raw requests at a gateway and at an edge | The same responses, apart from bug 5280. |
| A block, a deletion, an expiry, a token's revocation and the end of the last public reference, during slow downloads | Each reset came within about 2 s, apart from bug 5285. Bug 5281 reset a public download. |
| One of three gateways paused, killed or stopped, and a restart without a controller; no caches | No read of about 19,000 failed, and each read after an own write saw it. One upload got 503. |
| Gateways killed or paused during uploads in random fragments | 296 of 300 got 201 and read back; the others got 503 or lost their connection. |
| 24 restarts with SIGTERM | None of 5,445 cycles of upload, read and deletion failed. |
| HAProxy with PROXY 1 and 2 before TLS, and in HTTP mode, with HTTP/1.1 and HTTP/2 | Correct content and client addresses; a client's own `X-Forwarded-For` was ignored. |
| Enrollment before, during and after an upgrade from 81d8f49 | Refused with the reason until format 3. The edge then served the old blobs, a private one included. |
| Restarts with no controller, no gateway, or an empty data directory | 503 until a gateway answered, and service within 1 s of that. |
| `gimbal revoke edge` | 503 after 6.9 s, and a running response was reset. |
| `gimbal-lab check`: seed 5280 for 150 s with the four faults of the edge, and seed 5281 with five phases | No violation in 25,934 requests. |

The link of 80 ms, overload of streams, the 27 retries and the rights of an edge's identity were checked only in virtual time. This kernel has no `netem`.

## The removed tests

The promises of the nginx tests have the replacements in [the design](../design/verifying-edge.md), or concerned nginx alone. Four had none, and now have one in
`internal/gateway/edge_overload_test.go`. All four passed without a fix.

| Promise of a removed test | Test |
|---|---|
| A running response outlasts an outage of 7 s, and ends after 10 s | `TestStreamOfAnEdgeRepeatsFailedFetchesUntilItsTimeout` |
| It completes over a slow link to the nodes | `TestStreamOfAnEdgeCompletesOverASlowLinkToTheNodes` |
| Overload does not end it | `TestOverloadResetsNoStreamOfAnEdge` |
| A gateway that reaches only a controller is avoided | `TestEdgeAvoidsAGatewayThatMissesTheShardsOrIsDraining` |

The fault check keeps every fault, phase and limit. A fault excuses only the requests sent to its own process, so a gateway's fault excuses nothing at the edge. Each gateway
now gets a quarter of the direct requests instead of a third. One rule changed, for another feature: a write without a visibility may get 409 if its owner may hold the blob privately.

## Left as it is

- While an upload's client sends nothing, the edge reports the death of its gateway only after the client's next byte, or the timeout of 60 s.
- With the released nginx file, overload can cut a large download short. The changelog says so. This was not reproduced.
