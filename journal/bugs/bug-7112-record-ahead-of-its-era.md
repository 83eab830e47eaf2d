# Bug 7112: a lost record that is ahead of its era overrides a later write (open)

- **Found by** a model, while it fixed [bug 7100](bug-7100-returned-disk-overrides-later-writes.md). That trigger is shown in the simulation.
- **Symptom.** One reference is uploaded and deleted over 1,024 times in an era. All indexes are lost, and it is uploaded again. An old disk returns, and the blob gets 404.
- **Cause.** Its ranks have continued into the era that follows the loss.
- **On real processes, without those deletions.** A restore forgets three eras, and a disk of that time is imported, so its records are ahead of the cluster's era. After another loss, one returning disk made 4 of 4 private blobs public (`retest-history-imported-rank-overrides`).
- **The same cause, only reasoned.** `import --restore` of a disk from a lost, later era can override a write of the same reference that runs at that moment. One that has finished is safe, because the owners compare the epochs.
- **Remedies, not built.** A merge order that puts the loss before the rank would need the committee in every index and tally. A returning index could instead set aside its records from before the loss that rank above the loss's base. That takes a scan before it answers any poll.
- **Tests.** `TestReturningDiskOverridesNoLaterWriteOfAReferenceThatIsAheadOfItsEra` is an expected failure. The model has the variant `RankLeavesItsEra`.
