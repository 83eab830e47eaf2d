# Bug 155: a renewal, extension or creation took effect twice

- **Found by** the model tester `commit`, with `commit-renewal-applied-twice`. A gateway was cut off after it had sent a commit. Another client saw the new expiry and deleted the reference.
  The open request then revived it, or gave a new reference its own expiry (10 of 62 writes).
  Without a fault, `commit-unlocked-renewal-races` showed a renewal both before and after a publication (4 of 600 races).
- **Cause:** the fix of [bug 152](bug-152-write-applied-twice.md) did not count a new expiry as an effect, and missed a tombstone that a live record had replaced. A renewal without `visibility` took no lock.
- **Fix:** every write that may raise an expiry takes the commit lock. After it has sent a change, any higher record ends it with 503 `superseded`, except a tombstone above its tombstone,
  and a publication of the reference that it extends, which has the earlier expiry to the millisecond.
- **Test:** `TestDelayedRenewalDoesNotUndoADeletionThatFollowedItsEffect`, `TestDelayedWriteDoesNotExtendARecreatedReference`,
  `TestDelayedRenewalIsNotRepeatedAboveAPublicationThatHasItsExpiry`. The scripts show 0 of 50 and 0 of 600.
- **Cost:** one more round trip to the nodes for such a renewal; not measured. The 503 of bug 348 now also applies to delayed renewals.
- **Rejected:** starting again above a record that has at least the sent expiry. The TTL counts from the new signature, so that could still extend the other client's reference.
  Without the exception for a publication, `TestCommitBelowAReservationIsRefused` failed with a needless 503.
