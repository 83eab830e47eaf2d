# Bug 8561: One partition without a quorum stops nearly all public S3 uploads (open)

- **Found by:** A tester of [bug 7941](bug-7941-s3-snapshot-lacks-public-upload.md), whose fix caused it, with `check-s3writes-failed-partition-stops-public-uploads`.
- **Symptom:** With 3 of 12 nodes down, 30 of 40 private uploads succeeded, but 2 of 40 public ones. Nothing is lost or leaked.
- **Cause:** Each grant first ends the catalog's marker, and each marker has another blob ID. The markers advance until one is in a failed partition, and all later grants wait for its tombstone.
- **Why it is open:** A snapshot is outdated only by the tombstone of its own marker, so skipping that one would reopen the leak of 7941. Several markers in different partitions were not tried.
- **Test:** `TestS3PublicUploadSucceedsWhileAnotherPartitionRefusesWrites`, an expected failure.
