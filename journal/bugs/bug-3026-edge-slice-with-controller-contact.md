# Bug 3026: The edge aborted a download at a gateway that reached only a controller

- **Found by:** The model tester `protocol`, with `protocol-edge-slice-aborts-with-controller-contact`.
- **Symptom:** 7 of 8 downloads were aborted after 11 s at a slice's start, beside a healthy gateway.
- **Cause:** A gap in the fix of bug 3018. With contact to a controller, a gateway counts as cut off only after 20 s, so the slice got 503, which nginx does not repeat.
- **Fix:** A redirected slice that fails while the gateway does not reach `f + 1` shards gets 502. The edge marks its retry with `X-Edge-Retry`, which that gateway refuses within 1 s.
- **Rejected, by reasoning:** The 502 alone. The hash usually selects the same gateway again, which would wait another 10 s. Refusing every slice at once there would abort downloads in a short outage of all nodes (bug 3012).
- **Tests:** `TestContinuationOnAGatewayThatReachesOnlyAControllerGets502`, `TestEdgeMarksOnlyTheRetryOfARedirectedSlice`. The script passes.
- **Cost:** In a longer outage of all nodes, such a slice is requested up to six more times before its download is aborted. The wait of 11 s remains (bug 520).
- **Second fix:** With three of six gateways isolated, three attempts could all reach those (the model tester `reconnect`, with `reconnect-edge-retry-limit-aborts-in-zone-outage`). The edge now makes six, about as many as its 5 s allow.
  The test is `TestEdgeRetriesASliceBeyondFiveIsolatedGateways`. With six or more isolated gateways, such a download can still fail (bug 520).
