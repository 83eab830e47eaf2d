# Bug 520: The edge waits for a gateway that fails right after its redirect

- **Found by:** The models that fixed bugs [502](bug-502-edge-paused-gateway.md) and 3018, which recorded it as a limit.
- **Symptom:** A gateway pauses between its redirect to `@stream` and the second request. The read gets its answer after 15.0 s, although another gateway is healthy.
  A later slice waits about 11 s on a gateway that has just been cut off.
- **Cause:** nginx has one timeout for the status line and the body, and a stream may pause for 10 s.
- **Tried:** Bug 502 tried a short timeout, which cut off a stream that paused for 3 s. Bug 3018 rejected ending the wait at the gateway.
- **Expected failure:** `TestEdgeRepeatsAStreamWhoseGatewayPausesAfterItsRedirect`, with real nginx and mock gateways.
- **How it ended:** `gimbal edge` has no redirect, and hedges a silent gateway at any point of a reply. Test: `TestStreamStartsPromptlyAlthoughItsGatewayPausesAfterTheRecord`.
