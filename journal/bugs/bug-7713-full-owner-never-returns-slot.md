# Bug 7713: a new owner whose disk fills with large pairs keeps its slot

- **Found by** a tester, at d74b435e, with the script `lean-full-owner-never-returns-slot`.
- **Symptom.** With blobs of 100 MiB, a full new owner still has its slot after 180 s instead of 60. It has received 1,200 MiB for 150 MiB of pairs, and the status is mostly `healthy`.
- **Cause.** The copy stops at the full mark, and the partial pair is erased, so the disk is writable until the next retry. `Monitor.Observe` needs an uninterrupted impairment.
- **Fix.** The node remembers each pair that has failed for lack of space. While one of them does not fit, it does not transfer that pair, and reports a full disk.
- **Test.** `TestNewOwnerWithoutRoomForALargePairReturnsItsSlot`.
- **Cost.** A node that lacks one very large pair has the flag `disk_full` and gains no slots, although it still accepts smaller pairs.
