# Bug 331: `put` waited 8 s per MiB for a paused gateway

- **Found by:** The model tester `client`, with `client-put-hangs-on-paused-gateway`.
- **Symptom:** 1,046 s for 128 MiB, with a healthy fallback.
- **Cause:** A gateway sends nothing while it stores a body, so the client allowed for the slowest store.
- **Fix:** That allowance now lasts only while the URL answers `GET /healthz`, or refuses connections as a draining gateway does.
  Responses with status 102 would not do: nginx 1.22 takes one for the final response.
- **Test:** `TestUploadWaitsForItsResponseOnlyWhileTheGatewayRuns`. The script's `put` ends 23 s after the pause.
- **Cost and limits:** One probe per 2.5 s of storing.
- **Still open behind the edge:** Another gateway answers the probe, so the upload waits as before, for at most nginx's 10 minutes.
  Two remedies were tried with nginx 1.22 and mock gateways. Routing the upload and its probes by a hash reached the same gateway 20 times of 20.
  But that gateway must never be marked as failed, so with one of two paused, 10 of 100 uploads reached it in three consecutive attempts,
  against 0 with `least_conn`. And nginx accepts spaces that a gateway sends inside its status line, but they do not restart `proxy_read_timeout`.
  `TestUploadThroughTheEdgeLeavesAGatewayThatPausesAfterTheBody` is the expected failure.
