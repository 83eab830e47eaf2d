# Bug 396: A short pause of another gateway aborted an upload on a draining one

- **Found by:** A model, as a lead, and reproduced with `client-pause-aborts-draining-upload`. The second fix of bug 331 caused it.
- **Symptom:** Through the edge, a pause of 4.5 s ended an attempt that a gateway was storing after SIGTERM.
- **Cause:** After one `gateway_silent`, only a 200 extended the wait, and a draining gateway accepts no probe.
- **Fix:** Three consecutive responses without `gateway_silent` extend it again. One would not do, because some connections to a dead host fail without a timeout.
- **Test:** The case "draining, another resumed" of `TestUploadWaitsForItsResponseOnlyWhileTheGatewayRuns`. The case "dead host" had the same responses, and required
  the abort. It now times out on one probe of three, with the same limit.
- **Cost and limits:** An upload waits longer for a dead host if three consecutive connections to it fail without a timeout. A pause of about 10 s or more
  can still restart a draining gateway's upload elsewhere, since the edge cannot tell which of the two has it.
