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

## A second effect or a 503

The first fix let a write start again if its first refusal came within 1 s of its lock, from a mere reservation. That kept D3 in the simulation, but the write still
took effect twice if a locked node failed during the commit. `TestUploadThatLosesALockedNodeDoesNotUndoADeletion` fails with that exception, and passes without it.

The gateway gets the same replies whether the other write overtook its record or followed it. A record that names its predecessor could tell them apart, but needs a new format.
A lost upload is worse than a 503, so the exception is gone, and [bug 348](bug-348-racing-write-indeterminate.md) is wider. Seed 74 of `TestRandomFaults`, where a deletion races with an upload beside a liar,
now gets that 503 in 11 of 20 runs. With the exception it got it too, once in 1,500 runs of the seeds 1 to 300. The simulation logs it as the expected failure of bug 348, only for the code `superseded`
beside an overlapping write, and still checks every other rule. Its seeds and workload are unchanged.

A client's repetition after a timeout, 503 `unavailable` or 428 `reservation_overtaken` is a new write, as docs/promises.md says.
