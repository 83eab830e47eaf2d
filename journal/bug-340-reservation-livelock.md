# Bug 340: writes with reservations blocked each other

- **Found by** the model testers `ledger` and `consumer`, with `ledger-reservation-livelock` and `consumer-reservation-livelock`. One `put` and one `delete` of a reference
  both failed after 64 s. `DELETE ?all=true` with 1.2 s between its two requests never finished beside 12 uploaders. The fixes of bugs 101 and 307 together caused it.
- **Cause:** the head of a reference's queue yielded to a reservation whose repeated request waited behind it. Also, a reservation lasted 1 s however slow its client was.
- **Fix:**
  - A request that names its reservation skips the queue.
  - The first of several uploads of one content releases the others before it waits for another write. They formed the same cycle.
  - A reservation carries its timeout, in the otherwise unused media type. It doubles with each reservation that the request names, from 1 to 8 s.
- **Test:** `TestRacingUploadsAndDeletionsWithReservationsFinishWithoutATimeout`, `TestDeletionFinishesBesideSteadyUploads`.
- **Cost and limits:** a write can wait 8 s for a client that has gone. A client that needs over 8 s to repeat its request, as for a large body, still loses to steady deletions of
  that reference. The wait must be bounded, and a late request cannot tell those deletions from its own client's. Gateways of 253fbd9 do not wait at all.
- **Rejected:** acknowledging an overtaken deletion. A concurrent `certificate` lifts the old reference above the tombstone, so it would survive the 204.

## Remainder

Open, from a lead of the model tester `residual`, and reproduced only in the simulation. Beside a loop of deletions, an upload with 12 s between its requests got 428 for all 16; with 6 s it succeeded.
The expected failure is `TestSlowUploadFinishesBesideSteadyDeletions/12s`.
