# Bug 395: Behind an older edge, a paused gateway aborted uploads on a healthy one

- **Found by:** The model tester `probe`, with `probe-old-edge-probe-aborts-upload`. The first fix of bug 331 caused it.
- **Symptom:** With one of two gateways paused and a store of 47 s, `put` failed after three attempts.
- **Cause:** `least_conn` sent each probe to the paused gateway, since the upload held a connection to the other. The client sent no other probe
  for 15 s, and then took the proxy's 503 for a pause of its own gateway.
- **Fix:** Probes overlap, and every response but `gateway_silent` extends the wait. The first probe starts within 3.75 s, so that a 503 after 15 s
  arrives in time. Overlap alone would fail once the healthy gateway has more connections than there are probes.
- **Test:** `TestUploadWaitsForItsResponseOnlyWhileTheGatewayRuns`. Its case "behind a proxy" required the abort after a proxy's 503, which is this bug.
  "paused behind the edge" replaces it, with the same limit.
- **Cost and limits:** Up to eight probes of an upload are in progress. Behind a proxy that answers probes with its own errors, an upload waits 8 s per MiB
  for a paused gateway, as in the last release. An attempt still ends if no probe gets any response for the whole stall timeout,
  which a client cannot distinguish from a paused gateway at that URL.
