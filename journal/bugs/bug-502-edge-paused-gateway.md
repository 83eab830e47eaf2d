# Bug 502: A paused gateway held reads behind the edge for 15 s

- **Found by:** The model tester `service`, with `service-edge-paused-gateway`.
- **Symptom:** With one of three gateways paused, 7 to 14% of the reads got 503 after up to 15 s.
- **Cause:** nginx has one timeout for the status line and the body, and a stream may pause for 10 s. Failover ended after 500 ms.
- **Fix:** A read has 1.5 s, and is then repeated on another gateway. A gateway redirects a streamed response to a location
  that asks the same gateway again, with 15 s. The short timeout alone cut off a stream that paused for 3 s.
- **Test:** `TestEdgeRepeatsAReadThatAPausedGatewayHolds`, `TestEdgeWaitsForAStreamThatPauses`. In the script, 400 of 400 reads
  got 200, the slowest after 1.5 s.
- **Cost and limits:** A response above 10 MiB takes a second request and a new connection, and its `X-Cache` is that of the second.
  A gateway that pauses between the two holds that read for 15 s. Behind the new file, an old gateway's stream may pause for only 1.5 s.
