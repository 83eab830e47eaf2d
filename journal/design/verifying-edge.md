# The verifying edge

## Problem

The nginx edge had 476 lines of configuration, four private headers and 43 bugs. It sent bytes that its disk had altered (118), took three minutes for a takedown,
and could not serve private content. A prototype that used ordinary gateways as edges did not beat it, did not cope with a slow owner, and once failed 82% of its reads.

## Choice

An edge is `gateway.Gateway` with `edge.Upstream` in place of the downloader and the uploader. Numbers marked *virtual* are from the tests in `internal/gateway/edge_*_test.go`,
in virtual time with nodes that take 5 ms.

| Question | Chosen | Rejected |
|---|---|---|
| Membership | A report that the controller only displays. Documents come from two random gateways by long poll, as a lease of 7 s. | Heartbeats: a stolen edge could then feed a recovering leader, and a block would need a controller on the edge's path. |
| Private reads | The edge passes the reader's token on, and the gateway sends no stripe before its decision. | Sending stripes as they arrive, as a fill does: a cached stripe would precede the decision. It costs the overlap of two transfers in a cold fetch. |
| Writes | Calls on the same `rpc` connection. The gateway pulls the body, and asks the edge to confirm its client. | `httputil.ReverseProxy`: a second port, and no way to ask the edge between the reservation and the signature, so a paused edge would reopen bug 101. |
| Read after a deletion | For 60 s, the gateway that deleted gets that blob's reads. | Passing the tombstone on: a gateway cannot check that it was certified. |
| A probe of an upload | Any gateway asks the others (3041). | Routing uploads by `X-Upload-Id`, which helps only behind edges. |
| The fill port | Kept across restarts. | A new one each time: an edge could not find a restarted gateway without a controller. |

## What failed

- **Hedging every slow fetch** read a 2 MiB blob twice from nodes at 1 MiB/s (*virtual*). A gateway that has sent the record is reaching the nodes, so it is hedged only if it
  is already suspended, or the fetch is one stripe on links that are not full.
- **Returning a slow owner with its substitute's latency** made 53 of 600 reads slow, since each return took about ten samples to notice (*virtual*). Returning at 90% of the limit makes it under 40.
- **Streams gave no samples,** so a 12 MiB stream from a starved owner took 174 s instead of under 8 (*virtual*). A lost hedge of a stream now suspends for 10 s.
- **Undecided lookups filled the edge's admission window.** With one partition down, reads of intact ones got 503, as in bug 3053. A gateway takes such fetches out of its own window,
  and now tells the edge to do the same.

## First measurements

Single runs on a shared machine with 50 to 130 runnable threads on 32 cores, before bug 5101's fix. They show that the design works, and settle no target.

| Run | Result |
|---|---|
| `edge-faults --scale 0.5 --duration 40s` | No failed read; the slowest took 93 ms. The starved window's ratio was 2.8, against a target of 2. |
| `gateways-edge --scale 0.25 --duration 20s`, seeds 5111, 5112, 5113 | p99 21, 48 and 966 ms, beside uncached controls of 17, 18 and 432 ms. With the slow gateway the ratios were 1.3, 4.2 and 21. No read failed. |
| The same with nginx at 81d8f49, seeds 5112 and 5113 | p99 662 and 1,133 ms, beside controls of 76 and 51 ms; five reads failed. |
| Cores of edges, gateways and nodes, seeds 5112 and 5113 | 4.9 and 3.9; with nginx 4.5 and 3.7. |
| `edge-distant --duration 20s`, twice | Median hit 1.3 and 1.9 ms; median miss 104 and 123 ms. The median wait for admission was 0.1 ms, so the excess is in the transfer over one TCP connection per gateway. |

## The prototype's collapse

That trial's logs are gone and it was not repeated, so this is from its code alone. It *removed* an owner whose open fills exceeded 16 plus three times the others' mean, for 0.5 s,
then 2, 8 and 10 s. Removed owners still counted in that mean, with no open fill. So each removal raised the survivors' load and lowered their limit: of eight owners, the last three go
above 112 open fills each, the last two above 28, and the last one above 16. With none left, every edge read from the nodes by itself, which is the unrouted launch on half the cache.
Here a state only reorders the gateways, the load bound has no memory, and a slow owner is suspended only in favour of a healthy one.

## The nginx tests and scripts

| Promise | Test now |
|---|---|
| No altered, truncated or spliced byte (`client-edge-splices-slices`, `service-edge-truncated-cache-file`) | `TestEdgeSendsNoByteThatItsOnlyGatewayHasAltered`, `TestStreamOutlastsTheFailureOfItsGateway` |
| Failover (`service-edge-paused-gateway`, `client-edge-long-url-outage`) | `TestNoReadFailsWhileOneGatewayDoes`, `TestOutageOfOneBlobDivertsNoOther`, `TestEdgeLosesNoRequestToAPausedKilledOrStoppedGateway` |
| No multiplied retry | `TestRetriesThroughTheEdgeCostTheNodesOneRead`, `TestEdgeRefusesWithinASecondAndAddsNoLoadInOverload` |
| Expiry (`client-edge-stale-lifetime`) | `TestEdgeAndBrowsersStopServingAtExpiry` |
| Seeks and viewers | `TestEdgeFetchesOnlyTheStripesOfARange`, `TestEdgeFetchesOnlyWhatAViewerPlays` |
| Tokens | `TestEdgeSharesPrivateContentOnlyWithItsAudience` |
| Uploads at a silent or stopping gateway | `TestEdgeRefusesAnUploadWhoseGatewayFallsSilent`, `TestGatewayFinishesAForwardedUploadBeforeItStops` |
| Ranges, preconditions, errors, connections (`service-edge-cacheable-errors`, `service-edge-exhausts-descriptors`, `client-edge-spools-get-body`) | The gateway's own, since the code is the same; `TestEdgeServesTheAPIOfAGateway`, `TestEdgeReadsNoBodyOfARequestWithoutAToken` |

## Failover as built

As of `d74b435e`.

| The owner | The edge |
|---|---|
| Is dead, paused or unreachable | Asks the next gateway within about three round trips plus 40 ms, and skips the owner until it answers a probe, and for up to 5 s if that recurs. |
| Hears no node for 100 ms, is not ready, or is draining | Asks the next gateway, and skips the owner while that lasts. |
| Is slow to answer or to send, or refuses the read | Asks the next gateway too, for at most 5% of the requests. |
| Takes over three times as long as the next, or has over three times the others' open requests | Skips it for 0.1 to 5 s. |

If all gateways have the same fault, or all wait for busy nodes, each blob stays with its owner.
