# Bug 7353: a disk cache kept deleted content after the feed had overflowed

- **Found by** a tester, at d74b435e, without a script, and by a review of the design.
- **Symptom.** After 8,350 deletions in one partition, 50 of 50 private files were still on an edge's disk 210 s later. After 8,050 they left within 60 s.
- **Cause.** A `lease.Table` drops whole epochs beyond 8,192 entries. A lease treats a dropped epoch as revoked, but the purge treated it as having no deletion.
- **Fix.** The purge applies the rule of a lease. If the table does not cover the epoch in which the purge before the previous one began, any blob of that partition may have been deleted:
  private files are removed, and public blobs are checked. Older epochs do not count, since their deletions have been purged.
- **Rejected without a trial.** A Bloom filter of the dropped entries: nodes drop them too, and no message carries one.
- **Tests.** `TestDeletedContentLeavesTheDiskCacheAfterATableHasOverflowed`, `TestDeletionsThatTheFeedHasDroppedDoNotWaitForTheSweep`, `TestPurgeChecksPublicBlobsInAGapOfTheFeed`.
- **Cost.** Until two purges after the overflowed epoch, private files of that partition last one purge, and each cache makes up to 512 more checks a second. A lying node can cause that too,
  and the revocation of a gateway does for two purges.
- **Limit.** One purge checks 256 such public blobs in each of 1,024 directories, chosen at random. With more, some wait for a later purge or the sweep. Checking all would let every edge flood the nodes.
