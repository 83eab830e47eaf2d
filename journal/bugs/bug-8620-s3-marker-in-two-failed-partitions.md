# Bug 8620: Two failed partitions can stop all public S3 uploads (open)

- **Found by:** A developer, as the remainder of [bug 8561](bug-8561-s3-failed-partition-stops-public-uploads.md).
- **Symptom:** The partitions of two of the three replicas of the current [marker](../design/s3-current-catalog.md#markers) fail. Every grant then waits for one of them, and so does every write of an instance that has started since. Nothing is lost or leaked.
  By calculation, that is the case in 14% of the outages of 4 of 16 partitions, and in none of a single one. With about a third of the partitions down, it occurred in one of four runs.
- **Cause:** The marker was chosen before the outage.
- **Why it is open:** A snapshot can look up only references that it knows, so some set of failed partitions always hides them. Five replicas would give 6%, for a third tombstone and more lookups in every public upload.
- **Test:** `TestGrantProceedsAfterTwoPartitionsOfTheMarkerFail`, an expected failure.
