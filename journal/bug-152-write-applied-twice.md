# Bug 152: one DELETE or PUT took effect twice

- **Found by** the model tester `race`, with `race-write-applied-twice`. A gateway was cut off for 3.5 s after it had sent a commit. Another client saw the deletion and uploaded the blob again,
  and the same DELETE then removed that upload (3 of 31 blobs). Likewise a PUT undid a deletion (4 of 11). Races without a fault showed it too.
- **Cause:** a refused commit always started again above the newer generation, even if that had followed its own record.
- **Fix:** every write that starts a generation takes the commit lock, so without a fault it signs once. A write that has sent a change of state, and finds a higher record of another kind,
  gets 503 `superseded`. The Go client does not retry that.
- **Test:** `TestDelayedDeletionDoesNotRemoveAnUploadThatFollowedItsEffect`, `TestDelayedUploadDoesNotUndoADeletionThatFollowedItsEffect`, `TestSupersededWriteIsNotRetried`. The script shows 0 of 18 and 0 of 21.
  `TestCommitBelowAReservationIsRefused` required the second effect of its upload, and now requires 503 and no certificate.
- **Cost:** one more round trip to the nodes for a deletion and for an upload, except a first one of up to 1 MiB; not measured. The 503 of bug 348 now also applies to these writes.
  Nodes of 253fbd9 ignore locks, so during an upgrade a race alone can cause it.
- **Rejected:** answering the deletion with 204 without a second tombstone is wrong if the newer record is an extension, which a record does not show.

## Open

`TestUploadThatLosesALockedNodeDoesNotUndoADeletion` is the expected failure. The write still starts again if its first refusal comes within 1 s of its lock, from a reservation whose record that node lacks.
That needs a locked node that fails, or a new epoch, during the commit, and a client that reads and writes in that second.

The attempt without this exception (`effects.concurrentRank`) broke D3: seed 74 of `TestRandomFaults` failed 7 of 20 runs, with a 503 for a deletion that raced with an upload beside one liar.
The gateway gets the same replies in both cases. A record that names its predecessor could tell them apart, but needs a new format.

A client's repetition after a timeout, 503 `unavailable` or 428 `reservation_overtaken` is a new write, as docs/promises.md says.
