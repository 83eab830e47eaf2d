# Bug 448: a full node counted deleted blobs as missing pairs

- **Found by** the model tester `storage`, as a lead after a restart. It needs no restart: fill a node's disk, upload eight blobs and delete them.
  The node still had `missing_pairs` 8 and was `catching_up` a minute later.
- **Cause:** each retry of a queued pair failed on the full disk before it read the blob's record again.
- **Fix:** a full node reads the record at each retry, and drops a pair that it no longer needs.
- **Test:** `TestFullNodeStopsCountingDeletedBlobsAsMissing`.
- **Cost:** one index read per queued pair and retry, about every 20 s, while the disk is full.
- **Not covered,** by the code: pairs beyond the queue's 65,536 are recounted only once the disk has room, and a full index buffer admits no tombstone of a blob without pairs.
