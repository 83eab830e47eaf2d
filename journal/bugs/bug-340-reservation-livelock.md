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

From a lead of a model tester, and reproduced only in the simulation. Beside a loop of deletions, an upload with 12 s between its requests got 428 for all 16; with 6 s it succeeded.
The expected failure was `TestSlowUploadFinishesBesideSteadyDeletions/12s`.

**Tried:** longer timeouts, in the simulation. Each moves the bound, and delays deletions by as much.

| Longest timeout | Upload with 12, 20 and 40 s between its requests | Slowest deletion |
|---|---|---|
| 8 s | 428, 428, 428 | 8.1 s |
| 16 s | 201, 428, 428 | 16.1 s |
| 32 s | 201, 201, 428 | 32.1 s |

Clients abandon a silent request after 20 s, and a deletion can also wait 4 s in the queue and 3 s for earlier reservations. So with 16 s, a client that has gone could already fail a takedown.

**No timeout suffices.** Let a deletion arrive between the two requests. If it waits for the second, a crashed client blocks it forever, against D3. If it finishes first, the second request
may be one that the client abandoned before it sent that deletion, so committing above the tombstone breaks D7. Below it, no node acknowledges. Only another 428 is left.

**Not built:** where the delay is the body, a gateway could keep the first request's content and commit when the second's headers arrive. That needs both requests on one gateway, which the edge does not ensure,
and spool space for clients that have gone.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure is deleted.
