# Review of lasting whole copies (model-tested)

Of [lasting copies](../design/lasting-copies.md) at 168b4559, on a heavily loaded shared machine. It found the bugs [5720](../bugs/bug-5720-future-lease-outlives-deletion.md),
[5721](../bugs/bug-5721-copies-shrink-the-reported-capacity.md) and [5722](../bugs/bug-5722-suspicions-displace-copies.md).

| Tried | Result |
|---|---|
| Hot reads on two gateways and an edge, in the lean layout; at a rotation, deletions, changes to private, blocks, and deletions behind signed URLs | The last 200 came 15.4 s after a deletion. None followed a block, or served a private blob to the public. Deleted copies left the disks within seconds. |
| A cached result with a lease, against a lying holder in a handover, an overflowing list, and 25 epochs without reads (simulation) | Each ended in time. |
| A deletion while the new owner is paused (simulation) | The source's copy was gone within 30 s. |
| `gimbal-lab check` with faults for 90 s, and with the upgrade from 81d8f49 | No violation. |
| All 44 mutations; 100 new seeds after the fixes | Each mutation was detected, and no seed failed. |
| Intents in `handleConfirmRecords` (read only) | They only forbid absence, and a resolution reserves its rank, which refuses the lease. |
| Full disks (read only, beside the unit tests) | Copies go within 10 s of exceeding a fifth of the free space, so before pairs need it. |
| 6,000 blobs of 20 KB on 16 nodes, restarted without leases, and without copies | Complete after 5 and 11 s. A lease took about 0.4 ms of the cluster's CPU time, and a decode 6 ms. One run each; no larger node was tried. |

## Tests

- `TestCopyIsRemovedAtOnce` now lets a source keep its copy, as the design intends. Together with `TestSourceRemovesItsCopyOnceTheSlotIsComplete` and the new test of a deletion during
  the handover it holds the old promise, except that a source removes a deleted copy only after its index sync.
- `TestLeaseOfAFailedExtensionEndsWithTheReference` failed in 10 of 24 runs, and so passed for the detection of three mutations, which were rerun. The reader's resolution spread the
  record once the filter changed, and the private upload rightly got 409. That commit is now refused until the upload ends. The test passes 40 of 40 runs, and fails if one shard can confirm a lease.

## Left as it is

A gateway blames a holder for a timeout only if another node has answered within half of it, about 10 ms. With sparse reads, each read of a paused holder's copy therefore waits for the timeout:
24 ms instead of 4 in the simulation, at most 48 ms with a stuttering holder, and without errors. Blaming it regardless would turn a gateway's own pause into the suspicions of bug 5722.
