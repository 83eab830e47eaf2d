# Bug 7791: a power loss undid a 404

- **Found by** a review of the write-back of [bug 7301](bug-7301-absence-counts-a-missed-upload.md), in the simulation only.
- **Symptom.** A deletion reaches only A, and fails. C and D merge its tombstone in an index sync, and a read or an extension gets 404 from A, C and D. C and D lose power within 250 ms, and A is cut off.
  A minute later, the blob is served. No node lies.
- **Cause.** The write-back makes only those removals durable that a node has not shown, and equal digests skip it. But a node also shows records that are still in its write buffer.
- **Fix.** Before a vote shows a removal, or a read's status calls a blob with records absent, the node waits until that blob's entry is durable. The first version changed only the votes, and the read still failed: its 404 came from equal digests in the statuses.
- **Test.** `TestAbsenceIsFinalAfterAPowerLoss`. Both cases failed in 30 of 30 runs without the fix.
- **Cost.** Such a 404 waits for one sync if the blob's entry has changed within 250 ms, and otherwise for one map lookup. While a node's disk refuses that sync, the node does not count for the 404 of that blob.
  Reads of a visible blob and of one without records are unchanged. This was counted, not timed.
- **Not covered.** This sync does not advance the store's counters, so it does not by itself make an earlier snapshot old.
