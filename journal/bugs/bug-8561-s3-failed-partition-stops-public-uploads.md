# Bug 8561: One partition without a quorum stops nearly all public S3 uploads

- **Found by:** A tester of [bug 7941](bug-7941-s3-snapshot-lacks-public-upload.md), whose fix caused it, with `check-s3writes-failed-partition-stops-public-uploads`.
- **Symptom:** With 3 of 12 nodes down, 30 of 40 private uploads succeeded, but 2 of 40 public ones. Nothing is lost or leaked.
- **Cause:** Each grant first ends the catalog's marker, and each marker has another blob ID. The markers advance until one is in a failed partition, and all later grants wait for its tombstone.
- **Fix:** A [marker](../design/s3-current-catalog.md#markers) has three replicas in different partitions. Its end and its lookup each need two, and the third is asked after a failure or 250 ms.
  The next marker is the first whose lookup succeeds, and a new checkpoint keeps its partitions.
- **Tests:** `TestS3PublicUploadSucceedsWhileAnotherPartitionRefusesWrites`, `TestEndOfAMarkerIsFoundWhicheverPartitionHasFailed`, `TestMarkersAndCheckpointsAdvanceBesideSeveralFailedPartitions`, `TestMarkerWithoutAMajorityProvesNothing`.
  The script's three nodes can leave every partition intact, so a copy kills nodes until uploads fail. With about a third of the partitions down, 23, 24, 27 and 26 of 40 private uploads succeeded in four runs, and 17, 22, 23 and 0 public ones.
- **Cost:** A replacement leaves two tombstones instead of one, and takes four concurrent lookups instead of one. A check takes one more.
  In three alternating runs on 4 nodes with SQLite and busy cores, the median public upload of 1 kB took 31.5, 52.1 and 36.0 ms, against 27.1, 50.9 and 35.7 ms at 8ba071f7 (`verify-markers-upload-time`).
  400 uploads by 32 clients took 2.0, 2.4 and 1.7 s, against 1.7, 3.0 and 1.7 s. Before the fix of bug 8730, the medians were 34.5, 31.1 and 31.8 ms, against 28.7, 28.4 and 30.0 ms.
- **Remainder:** The last run is [bug 8620](bug-8620-s3-marker-in-two-failed-partitions.md). An instance of d74b435e ended only one replica of a marker ([bug 8730](bug-8730-s3-previous-release-ends-one-replica.md)). Its own grants end no marker.
  The unreleased 8ba071f7 gives a marker another blob ID, so [neither build finds the other's tombstones](../reviews/s3-marker-replicas.md).
