# Bug 8130: a lease outlived a loss, and published a private blob

- **Found by** a tester of [bug 7112](bug-7112-record-ahead-of-its-era.md), with `test-losses-writes-across-declarations`. In one run beside a node of d74b435e, a private blob got 200 without a token.
- **Symptom.** A public blob is lost with all disks, and stored again as private. Reads without a token still succeed, in two ways:
  - A gateway has cached the result with its lease, and another gateway makes the write. That needs no older process and no unusual rank. 7 of 8 such blobs were served over 65 s later, also at d74b435e and 8a09fbe5 (`mixed-lease-outlives-loss`).
  - A node of d74b435e returns with its earlier disk, and keeps the lost record ([bug 8131](bug-8131-older-node-keeps-lost-record.md)). It serves its whole copy with the lease, so that one node suffices.
    2 of 16 blobs were served (`mixed-old-node-serves-lost-copy`). At 8a09fbe5, which also has bug 7112, all 16 were.
- **Cause.** A lease is valid until a revocation list names the blob. A write after a loss finds no record, so it has a first rank, which no list names.
- **The first run** is explained by reasoning, since its output is gone. The node must hold the blob's copy with a lease, and no write after the last loss may be a revocation, so it was rare.
  A gateway reads no copy for 60 s after its own deletion of the blob, which would put the start near the return of the second disk.
- **Fix.** No page of a node and no table of a gateway or edge covers an epoch before the committee's `LossEpoch`. Holders renew their leases after a loss.
- **Rejected by reasoning.** Raising `GetWindowStart`: a node would then no longer wait for an undecided record from before the loss, which can revoke a later lease.
- **Tests.** `TestLossEndsTheLeaseOfACachedResult`, `TestTableRefusesALeaseFromBeforeTheLossEpoch`, `TestHolderRenewsItsLeasesAfterALoss`.
- **Cost.** After a restore, or a `declare-lost` of a running node or of over `f` shards, reads use the slivers until the holders have renewed their leases. Caches check each result again. That was not timed.
