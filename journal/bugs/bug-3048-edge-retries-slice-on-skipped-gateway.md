# Bug 3048: The edge retried a slice on a paused gateway that it otherwise skipped

- **Found by:** The model tester `reconnect`, with `reconnect-edge-retries-slice-on-skipped-gateway`.
- **Symptom:** With one of four gateways paused and another cut off, about a third of the downloads whose slice reached the latter were aborted after 22 s.
- **Cause:** A regression of bug 3040's first fix. `gimbal_each` skips no gateway, and the paused one used up the retry's time.
- **Fix:** The retry uses `gimbal_by_blob` again. A gateway that misses shards but reaches a controller refuses it with 403, after which nginx tries another without counting a failure.
- **Test:** `TestEdgeRetriesASliceThroughTheUpstreamOfItsFirstAttempt` fails without the fix and passes with it.
- **Limit:** nginx sends a skipped gateway one request every few seconds, which can be such a retry (bug 520).
- **Scripts:** Those of this bug and of bugs 3026 and 3040 pass (one run each).
