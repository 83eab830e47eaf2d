# Bug 448: a full node counted deleted blobs as missing pairs

- **Found by** the model tester `storage`, as a lead after a restart. It needs no restart: fill a node's disk, upload eight blobs and delete them.
  The node still had `missing_pairs` 8 and was `catching_up` a minute later.
- **Cause:** each retry of a queued pair failed on the full disk before it read the blob's record again.
- **Fix:** a full node reads the record at each retry, and drops a pair that it no longer needs.
- **Test:** `TestFullNodeStopsCountingDeletedBlobsAsMissing`.
- **Cost:** one index read per queued pair and retry, about every 20 s, while the disk is full.

## Two more cases

Both were found in the code, and shown only by their tests.

| Cause | Fix | Test | Cost |
|---|---|---|---|
| Pairs beyond the queue's 65,536 were counted again only once the disk had room. | A full node scans for them every 5 minutes. | The same test, "beyond the queue" | That scan; the count lags by as much. |
| A full index buffer admitted no tombstone of a blob without pairs. | It admits changes of every blob that needs a pair. | `TestFullIndexStopsCountingDeletedBlobsAsMissing` | The buffer can grow by one entry per such blob. |
