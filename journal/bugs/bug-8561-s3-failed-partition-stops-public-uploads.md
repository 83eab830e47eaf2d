# Bug 8561: One partition without a quorum stops nearly all public S3 uploads

- **Found by:** A tester of [bug 7941](bug-7941-s3-snapshot-lacks-public-upload.md), whose fix caused it, with `check-s3writes-failed-partition-stops-public-uploads`.
- **Symptom:** With 3 of 12 nodes down, 30 of 40 private uploads succeeded, but 2 of 40 public ones. Nothing is lost or leaked.
- **Cause:** Each grant first ends the catalog's marker, and each marker has another blob ID. The markers advance until one is in a failed partition, and all later grants wait for its tombstone.
- **Fix:** A [marker](../design/s3-current-catalog.md#markers) has three replicas in different partitions. Its end and its lookup each need two, and the third is asked after a failure or 250 ms.
  The next marker is the first whose lookup succeeds, and a new checkpoint keeps its partitions.
- **Tests:** `TestS3PublicUploadSucceedsWhileAnotherPartitionRefusesWrites`, `TestEndOfAMarkerIsFoundWhicheverPartitionHasFailed`, `TestMarkersAndCheckpointsAdvanceBesideSeveralFailedPartitions`, `TestMarkerWithoutAMajorityProvesNothing`.
  The script's three nodes can leave every partition intact, so a copy kills nodes until uploads fail. With about a third of the partitions down, 23, 24, 27 and 26 of 40 private uploads succeeded in four runs, and 17, 22, 23 and 0 public ones.
- **Cost:** A replacement leaves two tombstones instead of one, and takes four concurrent lookups instead of one. A check takes one more. This was not timed.
- **Remainder:** The last run is [bug 8620](bug-8620-s3-marker-in-two-failed-partitions.md). An instance of d74b435e that takes a marker over from the outbox ends only its first replica, which a lookup misses if that is slow. Its own grants end no marker either.
