# Bug 6601: a TCP proxy slows a distant edge's uploads

- **Symptom.** In the [independent check](../reviews/independent-check.md), uploads of 4 to 8 MB through the edge that is 30 ms away took up to 20 s. That check delays bytes in a TCP proxy.
- **Cause.** A receiver sizes the window of write credit from the socket's round-trip time, which ends at the proxy. The window then stays at two grants per real round trip.
- **Measurement.** Uploads of 6 MB through an edge took 11.4 to 11.6 s (5 runs) behind such a proxy, and 0.17 to 0.70 s (8 runs) when a TUN device delayed the packets by the same 15 ms each way.
- **Open.** The connection would have to measure the round trip itself, for example from a grant to its first use. That changes the rate control of all uploads and handovers, and needs their benchmarks.
- **Test.** `TestTCPProxyDoesNotSlowADistantUpload`, an expected failure.
