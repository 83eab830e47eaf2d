# Test of the order across a loss, and of confirmed erasures

A model tested the fixes of bugs 7112, 7790, 7356, 7631, 7526, 7751 and 7921 on real processes, and read those of 7632 and 7920.

## Fixed

- [Bug 8000](../bugs/bug-8000-import-prefers-earlier-write.md): an import of disks from both sides of a loss restored the earlier write.
- [Bug 8001](../bugs/bug-8001-index-file-removed-while-written.md): the removal of an index file that was being written destroyed the index.
- [Bug 8002](../bugs/bug-8002-gateway-remembers-lost-tombstone.md): a gateway refused a blob that was saved after a loss.
- [Bug 8120](../bugs/bug-8120-erasures-wait-for-each-partition.md): the fix of bug 7790 delayed erasures by minutes. With 1,024 partitions, they took 46 s, against 2 s at d74b435e.

## Found, and not fixed

- **A node of d74b435e keeps a lost record that is ahead of its era.** With one other node paused, private and deleted blobs then got 503 instead of 404, in 4 of 4 runs.
  In one run, a private blob was served without a token after a second old disk had returned. That is [bug 8130](../bugs/bug-8130-lease-outlives-a-loss.md), since fixed, and the 503s are [bug 8131](../bugs/bug-8131-older-node-keeps-lost-record.md).

## What held

- With every process upgraded, clients wrote during two declarations and two old disks returned. Each blob kept its last write, with any one node paused.
- Of seven nodes, three ran d74b435e and two others were paused. Deleted pairs were collected within 4 s.
- Four full disks erased deleted content within 2 s. If another program also takes their reserve, deletions get 503, as at d74b435e.
- The scripts for a late renewal, two copies of an S3 catalog and an S3 restart during an outage pass. `key create` works beside `gimbal up` and with a named directory, and refuses elsewhere.

## Tests

- The edited tests of bugs 7631, 7356 and 7790 are as strict as before. The liar's new answer only adds a lie.
- `TestFloor` does not detect the mutation `floor-loss-era`, nor did it at 8a09fbe5. `TestReturningDiskOverridesNoWriteThatFollowedTheLoss` detects it in both.
- All 1,143 violations that the earlier `record-promises` reported were the documented 403 for a path token without `blob`. The adapted copy found none in 16,946 requests.

## Leads

- `cluster/inventory` merges listings by rank alone: [bug 8132](../bugs/bug-8132-listing-prefers-lost-record.md), since fixed.
- A lease from before a loss may outlive a later write, which finds no record to revoke: bug 8130.
