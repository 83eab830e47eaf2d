# Bug 6340: all gateways revalidate a launch's blobs together

Fixed. On the [full fleet](../benchmarks/fleet-breakdown.md#what-stands-in-the-way), 10 s into a launch, fetches from the nodes rose from 3,000 to 16,000 a second, and that second's p99 was 230 to 330 ms.

**Wrong guess:** the end of the deferral of an epoch's work, or declined copies. The peak was in the same second of both runs, whose epochs began 0.7 s apart, and the reads of copies hardly fell. The excess was about 23,000 fetches, where
120 gateways cache up to 300 blobs of the crowd each. `fetches_total` also counts a check without stripes.

**Cause.** The result of a whole copy is as old as the revocation table, about 5 s, and its lease then keeps it valid. A fill passed on that age, but not the lease. So every gateway found each of the crowd's results 15 s old
at about the same time, and asked the nodes.

**Fix.** A fill carries the lease's epoch, as an edge's read does. A result from slivers has no lease, and one that expires makes no use of it, so each gateway also delays a blob's revalidation by up to 5 s. A blob that is read less
often than every 5 s, instead of 10, may now wait for its check.

On a tenth of the fleet (seed 29210, one run each), fetches peaked at 1,481 a second before, from about 450, and at 512 after. The second build also had [copies before fills](../design/copies-before-fills.md), so
the gains of the three changes were not separated, except in the tests: `TestFilledResultKeepsItsLeaseUntilADeletion` and `TestRevalidationsOfEquallyOldResultsAreSpread`.
