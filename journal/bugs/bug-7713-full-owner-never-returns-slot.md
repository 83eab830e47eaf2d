# Bug 7713 (open): a new owner whose disk fills with large pairs keeps its slot

- **Found by** a tester, at d74b435e, with the script `lean-full-owner-never-returns-slot`.
- **Symptom.** With blobs of 100 MiB, a full new owner still has its slot after 180 s instead of 60. It has received 1,200 MiB for 150 MiB of pairs, and the status is mostly `healthy`.
- **Cause.** The copy stops at the full mark, and the partial pair is erased, so the disk is writable until the next retry. `Monitor.Observe` needs an uninterrupted impairment.
- **Possible fix.** Report a pair that does not fit as a lasting state, or let short eligible intervals not reset the timer.
- **Test.** `TestNewOwnerWithoutRoomForALargePairReturnsItsSlot`, an expected failure.
