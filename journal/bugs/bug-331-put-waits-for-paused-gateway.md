# Bug 331: `put` waited 8 s per MiB for a paused gateway

- **Found by:** The model tester `client`, with `client-put-hangs-on-paused-gateway`.
- **Symptom:** 1,046 s for 128 MiB, with a healthy fallback.
- **Cause:** A gateway sends nothing while it stores a body, so the client allowed for the slowest store.
- **Fix:** That allowance now lasts only while the URL answers `GET /healthz`, or refuses connections as a draining gateway does.
  Responses with status 102 would not do: nginx 1.22 takes one for the final response.
- **Test:** `TestUploadWaitsForItsResponseOnlyWhileTheGatewayRuns`. The script's `put` ends 23 s after the pause.
- **Cost and limits:** One probe per 2.5 s of storing.
- **Second fix, for the edge:** There another gateway answered the probe. An upload and its probes now share a random `X-Upload-Id`, and a gateway
  answers 404 to the probe of an upload that it does not have. The edge tries each gateway in turn, from an upstream block that skips none. If none has
  the upload and one has timed out, it answers `gateway_silent`, and only a 200 then extends the wait. Through nginx, the script's `put` still
  waited after 60 s before, and ends 24 s after the pause now. With an older client, gateway or edge, an upload waits as before.
- **Its tests:** `TestUploadThroughTheEdgeLeavesAGatewayThatPausesAfterTheBody`, now with the gateway's real handler in place of a mock that answered
  every request with 200. The other tests of its file guard the waits that must remain.
- **Its cost and limits:** A probe takes a connection to half of the gateways on average, and operators list the gateways a third time. A gateway that is
  shutting down accepts no probe, so its uploads start again elsewhere after 20 s if another gateway is silent meanwhile. nginx reports an immediate
  "no route to host" like a refused connection, so an upload still waits if every probe of its dead gateway ends that way.
- **Rejected,** after trials with nginx 1.22 and mock gateways: Routing the upload and its probes by a hash. That gateway must never be marked as failed,
  so with one of two paused, 10 of 100 uploads reached it in three consecutive attempts, against 0 with `least_conn`. And spaces inside the
  status line, which do not restart `proxy_read_timeout`.
