# Bug 385: One faulty gateway of two failed every `delete` and `publish` through an idle edge

- **Found by:** The model tester `connector`, with `connector-edge-delete-paused-gateway` and `connector-edge-delete-read-only-gateway`.
- **Symptom:** With one gateway paused or read-only, both commands used up their retry budget.
- **Cause:** An attempt took two requests, the first of which obtained the reservation. An idle `least_conn` alternates, so one of them always failed.
- **Fix:** A write keeps its reservations for its next attempt. Such a retry equals a delayed request, which a reservation already makes harmless.
- **Test:** `TestWriteKeepsItsReservationWhenEverySecondRequestFails`. Both scripts pass.
- **Limit:** Each request that reaches a paused gateway still takes 20 s of the retry budget.
