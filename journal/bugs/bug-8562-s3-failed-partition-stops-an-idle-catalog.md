# Bug 8562: One partition without a quorum stops all writes of an idle S3 catalog

- **Found by:** A tester of [bug 8370](bug-8370-s3-snapshot-outlasts-its-marker.md), whose fix caused it, with `check-s3late-idle-catalog-beside-failed-partition`.
- **Symptom:** Three catalogs had been idle for a retention, and started beside a failed partition. They refused all 24 private uploads, while three others accepted 15 of 24. Reads succeeded, and so did writes once the nodes were back.
- **Cause:** Such a catalog lists the cluster before it acknowledges a write, and a listing needs every partition.
- **Fix:** That listing passes `quorum=false`, with which `f + 1` synced shards of a partition suffice, as for a read. The grant that it looks for is as old as a dropped tombstone,
  and a synced index has every old record that was certified, so one honest shard lists it. A lookup with a quorum still confirms each unknown grant. A write no longer needs the partition of the checkpoint either.
- **Rejected:** Skipping a failed partition, which would reopen 8370. A permanent record of each checkpoint that has had a grant, which would make every grant depend on one partition again.
- **Tests:** `TestIdleCatalogIsCheckedBesideAPartitionWithoutAQuorum`, `TestIdleSnapshotIsOutdatedBesideAPartitionWithoutAQuorum`, `TestListingWithoutQuorumFindsAnOldRecordThatOneOfTwoShardsWithholds`, `TestListingNeedsAQuorumUnlessItsCallerWaivesThat`.
  In the script, with 4 of 12 nodes down, the idle catalogs accepted 14 of 24 uploads, and the others 9. One of those refused all, as in [bug 8620](bug-8620-s3-marker-in-two-failed-partitions.md).
  So did all six in an earlier run, when all catalogs had their markers in the same partitions. `s3-snapshot-outlasts-marker` still passes.
- **Cost:** A parameter of the API, and a method of the Go client.
- **Remainder:** [Bug 8621](bug-8621-s3-idle-catalog-beside-unreadable-partition.md). A grant from the era after its marker's is not yet old, so for one era a lying node in the failed partition could hide it, if the other one had never received it.
