# Bug 331: `put` waited 8 s per MiB for a paused gateway

- **Found by:** The model tester `client`, with `client-put-hangs-on-paused-gateway`.
- **Symptom:** 1,046 s for 128 MiB, with a healthy fallback.
- **Cause:** A gateway sends nothing while it stores a body, so the client allowed for the slowest store.
- **Fix:** That allowance now lasts only while the URL answers `GET /healthz`, or refuses connections as a draining gateway does.
  Responses with status 102 would not do: nginx 1.22 takes one for the final response.
- **Test:** `TestUploadWaitsForItsResponseOnlyWhileTheGatewayRuns`. The script's `put` ends 23 s after the pause.
- **Cost and limits:** One probe per 2.5 s of storing.
- **Still open behind the edge:** Another gateway answers the probe, so the upload waits as before, for at most nginx's 10 minutes. The probe would
  have to reach the upload's gateway. Routing both by a hash would end the routing to the least busy gateway, and was not built.
  `TestUploadThroughTheEdgeLeavesAGatewayThatPausesAfterTheBody` is the expected failure.
