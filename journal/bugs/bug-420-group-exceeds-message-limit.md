# Bug 420: one node with 256 shards could not store 16 MiB

- **Found by** the model tester `write`, with `write-group-exceeds-message-limit`.
- **Cause:** one request carried a group for all of a node's shards: 76 MB, against a limit of 48 MiB.
- **Fix:** a transfer takes the shards that fit, and the next takes the rest.
- **Test:** `TestGroupForOneNodeWithAllShardsIsSplit`.
- **Cost:** in such a cluster, the blob is encoded once per transfer.
