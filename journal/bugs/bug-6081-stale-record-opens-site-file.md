# Bug 6081: one stale node kept a file readable for a site's token

- **Symptom.** An owner had deleted a file's reference `site/ID`, and held another. If the read's record came from a node that had missed the deletion, the site's tokens still read the file, without a time limit.
- **Cause.** The reference was looked up only if the record named another. The nodes' claims name no reference, so those for the remaining one supported the deleted record, as in [bug 5940](bug-5940-stale-record-opens-s3-object.md).
- **Fix.** Only a lease replaces the lookup. It says that `2f + 1` shards held that very record, and any deletion revokes it. A gateway sends an edge no lease on a private reference other than that of the record which it has sent.
- **Other options.** A digest of the reference in each claim would change the status of every read. A lookup for every file would make a distant edge's hits wait after a prewarm.
- **Cost.** Without a lease, a site token's read of a private file costs a gateway one lookup per file and 15 s, and an edge one call.
- **Test.** `TestOnlyALeaseOnTheReferenceOfASiteReplacesItsLookup`.
