# Bug 373: A graceful restart of a gateway failed reads above 10 MiB through the edge

- **Found by:** The model tester `slice`, with `slice-edge-restart-fails-streams`. A regression of the fix of [bug 502](bug-502-edge-paused-gateway.md).
- **Symptom:** 1 to 5 of 48 reads got 503 or were aborted, beside two healthy gateways.
- **Cause:** The gateway closed its listener, and then redirected a request in progress to `@stream`, which dialled only that gateway.
- **Fix:** If that request fails before its status line, other than by a timeout, `@stream_failover` repeats it through the upstream group.
- **Rejected:** A 502 from a draining gateway. The listener can still close between the redirect and the new connection, and a crash has the same effect.
- **Test:** `TestEdgeRepeatsAStreamWhoseGatewayHasClosedItsListener`.
- **Cost and limits:** The repeated request has a stream's timeout, so a second gateway that is paused at that moment holds it for 15 s.
