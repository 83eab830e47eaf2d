# Bug 6601 (open in part): a TCP proxy slows a distant edge's uploads

- **Symptom.** In the [independent check](../reviews/independent-check.md), uploads of 4 to 8 MB through the edge that is 30 ms away took up to 20 s. That check delays bytes in a TCP proxy.
- **Cause.** A receiver sizes the window of write credit from the socket's round-trip time, which ends at the proxy. The window then stays at two grants per real round trip.
- **Measurement.** Uploads of 6 MB through an edge took 11.4 to 11.6 s (5 runs) behind such a proxy, and 0.17 to 0.70 s (8 runs) when a TUN device delayed the packets by the same 15 ms each way.
- **Fix, for edges.** A gateway pings an edge that uploads, at intervals that double from 1 ms to 10 s (`rpc/round_trip.go`). Once three answers all exceed the kernel's round-trip time by 4 ms, the smallest one replaces it.
  One faster answer ends the pings, and the kernel's value applies for good. An edge of d74b435e answers pings too.
- **Result** of `edge-proxy-slows-uploads`, at 30 ms: five uploads of 6 MB took 12.0 to 12.4 s each before, and 1.12 s and then 0.24 to 0.31 s after.
- **Rejected by reasoning.** The time from a grant to its first use includes the sender's wait for its own uplink.
- **Tried for every connection.** On busy cores, three late answers are common. In a `launch` with uploads on 16 nodes and no proxy, 440 connections counted as proxied, and the last needed 16 answers.
  The rate control takes the smallest delay of all senders, so one such connection hides a queue of that length on a node's link. The machine was too busy to measure the harm, so only edges' connections have the pings.
- **Cost.** A direct edge on busy cores can also count as proxied until its first prompt answer. The gateway then tolerates a queue as long as the delay of those answers.
- **Open.** A proxy between a gateway and a node, or between two nodes, still slows uploads and handovers.
- **Tests.** `TestTCPProxyDoesNotSlowTheUploadOfADistantEdge`, `TestUploadsOfAnEdgeKeepDownlinkQueueShortAfterLateAnswers`. `TestTCPProxyDoesNotSlowADistantUpload` has a gateway as the sender, and remains an expected failure.

## The lab on limited links

Other programs kept the cores busy, so each pair of runs was simultaneous. The columns list the pairs in the same order. No request failed.

| Scenario | Metric | Before | After |
|---|---|---|---|
| 22 requests/s through an edge, 15% of them uploads, on a gateway link of 100 Mbit/s | p99 of reads, ms | 93, 86, 71, 83, 89 | 88, 81, 94, 85, 80 |
| | p99 of uploads, ms | 411, 482, 449, 419, 832 | 415, 449, 467, 440, 892 |
| `handover-links` on 10 nodes at a load of 0.3, with 5% of uploads | Handover, s | 25.5, 28.4, 28.0 | 25.7, 27.2, 27.5 |
| | p99 of reads, ms | 135, 80, 51 | 238, 78, 46 |
| | p99 of uploads, ms | 296, 201, 163 | 270, 189, 105 |

The second scenario has no edge, and sends no ping. Runs in sequence differed with the other programs' load: the edge's reads had a p99 of 166, 193 and 440 ms before, and of 93, 2,916 and 91 ms after.
The worst run on each side was void, since the generator was late. On 16 nodes, `launch` and `handover-links` failed up to 62% of the reads with either version, and show nothing.
