# Bug 5380: a write above a delayed deletion revives the reference

- **Found by** the [model of write intents](../design/write-intents.md), and reproduced in the simulation. No node fails or lies.
- **Schedule:** a deletion's commit is delayed for over 1 s. An extension or a certificate request reserves the next generation, and sees a live record. The tombstone then reaches every node,
  which merges it, and a read gets 404. The write is certified, the deletion gets 503, and the next read gets 200.
- **Cause:** `hasPreconditionEnded` leaves the reference's own tombstones to the ranks. But this one has a lower rank than the write, and was not in the votes of its reservation.
  A certificate request names no precondition at all. By the code, neither does a publication.
- **Scope:** a deletion that got 204 is never undone, since its certificate and the write's reservation share an honest shard.
- **Fix:** rules 1 and 2 of write intents, from format 3 on.
- **Test:** `TestWriteAboveADelayedDeletionRevivesNothingAfterA404`, which was its expected failure and now covers a publication too.
