# Bug 8131 (open): a node of d74b435e keeps a lost record that is ahead of its era

- **Found by** a tester of [bug 7112](bug-7112-record-ahead-of-its-era.md), with `test-losses-writes-across-declarations` and `OLD_NODE`.
- **Symptom.** Imported records are ahead of the era, all disks are declared lost, and the blobs are written again. One earlier disk returns under a node of d74b435e.
  With one other node paused, private and deleted blobs get 503 instead of 404, in 4 of 4 runs.
- **Cause.** That node merges by rank, so it refuses the later record, and the others refuse its earlier one. It acts as one of the `f` faulty shards until it is upgraded.
  By reasoning, such nodes with `f + 1` shards would also serve the lost record, as all nodes did before the fix of 7112.
- **Fixed.** A single such node could serve the lost record with a lease: [bug 8130](bug-8130-lease-outlives-a-loss.md).
- **Rejected by reasoning.** None of these was built.
  - Ordering by losses only once every member can: the lost record then spreads to all indexes, which is the leak of 7112.
  - Refusing `declare-lost` beside an older node: that node is down during the declaration, and starts afterwards.
  - Counting its vote as an absence: it shows one visible record, and may hold another reference.
- **Remedy, not built.** A new format would refuse that node, but only once it is active.
- **Test.** `TestDeletedBlobIsAbsentBesideAnIndexThatMergesByRank` is an expected failure. It gives a gateway the votes of that state, and runs no older program.

## A second review

It is by reasoning only, and nothing was built.

- **The 503 needs no format.** A node of d74b435e lets a gateway list its records. So the gateway could list those of the blob, drop the ones that a later record invalidates, and count the vote as an absence if none remains.
- **That is code for older processes only,** since a current node replaces the lost record before it votes. It would also put a listing, without a vote's fence, behind a 404.
- **It would not end the leak.** Such nodes with `f + 1` shards satisfy a read before the gateway sees the later record.
