# Bug 7112: a lost record that was ahead of its era overrode a later write

- **Found by** a model, while it fixed [bug 7100](bug-7100-returned-disk-overrides-later-writes.md). That trigger is shown in the simulation.
- **Symptom.** One reference is uploaded and deleted over 1,024 times in an era. All indexes are lost, and it is uploaded again. An old disk returns, and the blob gets 404.
- **On real processes, without those deletions.** A restore forgets three eras, and a disk of that time is imported, so its records are ahead of the cluster's era. After another loss, one returning disk made 4 of 4 private blobs public (`retest-history-imported-rank-overrides`).
- **The same cause, only reasoned.** A sixth declaration in a row starts no era. And `import --restore` of a disk from a lost, later era could override a write that ran at that moment.
- **Cause.** Only the new era's base put later writes above the lost ones, and these ranks were above it.
- **Fix.** The committee lists its losses, and the order of two records puts a loss between them before their ranks (`blob/losses.go`). Indexes and lookups use that order.
  A returning index therefore replaces its record in its first sync, before it votes. For that to be safe, no record from before a loss may be certified after it:
  a write starts again when it learns of a loss, and a renewal starts a new generation.
- **Rejected by reasoning.** Treating such a record like one of a retired key: the returning disk and `f` shards that missed the later write would be `f + 1` holders.
- **Tests.** `TestReturningDiskOverridesNoLaterWriteOfAReferenceThatIsAheadOfItsEra`, `TestRecordAfterALossReplacesAHigherOneFromBeforeInEitherOrder`, `TestNoWriteContinuesAGenerationFromBeforeALoss`. The order is reasoned, and in no model.
- **Cost.** About 12 bytes of the committee per loss, for the last 64. After a loss, a merge into a blob with several records reads one more row.
- **Not covered.** The ownerless reference of format 1 has no epoch. Nodes of d74b435e merge by rank. A later tombstone protects only until it is dropped, after the retention.
