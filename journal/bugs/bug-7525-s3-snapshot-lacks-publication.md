# Bug 7525 (open): A snapshot of the S3 catalog cannot withdraw a publication that it lacks

- **Found by:** A tester, in the [review of the catalog's upkeep](../reviews/s3-catalog-upkeep.md), with the test below.
- **Symptom:** An object is published within 10 s before a crash, and a snapshot from before that is served without `finish-restore`. A withdrawal is acknowledged, but the object stays public by ID until `prune`.
- **Cause:** The row is private, so the withdrawal ends no grant, and only a listing of the cluster finds its random name.
- **Possible fixes:** Neither was tried. An instance could end the unnamed grants after each unclean stop, which takes a listing of the cluster. Or a publication could wait for the end of the checkpoint, which adds two writes to it.
- **Test:** `TestS3SnapshotWithdrawsAPublicationThatItLacks`, an expected failure.
