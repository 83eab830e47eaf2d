# Bug 316: a full disk stops deletions and releases

- **Found by** the model testers `store` and `rotation`, with `store-full-disk-ignores-deletions`, `store-full-index-buffer-blocks-deletions` and `rotation-full-source-never-released`.
- **Symptom.** Once another program had taken the last free block, a node kept all deleted content after the next epoch or after 16,384 index changes. `nodes remove --wait` on it never returned.
- **Cause.** A committee is adopted only after it is stored, and a node in an old epoch gets no tombstones. A full write buffer refused every change, tombstones included, and the failing index syncs stopped the collector. The controller waited for a source that could not learn that it was one.
- **Fix.** A node keeps the file `membership/reserve`, and gives it up to store a committee or an acceptance. A full buffer still admits changes of blobs that have pairs. An index sync then skips the other records, and such a partial round permits collection but gives neither freshness nor a vote. The controller releases a full source that is behind in the epoch, once the new owner is complete.
- **Test.** TestNodeFollowsEpochsOnAFullDisk, TestFullIndexStillRemovesDeletedPairs, TestSourceThatCannotStoreTheCommitteeIsReleased.
- **Cost.** 16 KiB plus twice the committee per node. The buffer of a full node can grow by one entry per stored blob, and each partial round transfers the skipped records again. A program that takes the reserve in the instant of its release still holds the node back until a block is free.
- **Rejected.** Spare space for the index: any amount only moves the limit.
