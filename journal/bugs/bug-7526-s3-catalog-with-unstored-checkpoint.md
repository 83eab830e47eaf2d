# Bug 7526 (open): An S3 catalog that crashed during a checkpoint is not outdated by a restore

- **Found by:** A tester, in the [review of the catalog's upkeep](../reviews/s3-catalog-upkeep.md), with the test below.
- **Symptom:** An instance stops between naming a checkpoint and storing it, and a backup is restored. With the new service token, the replaced catalog passes the check, so both can serve and delete the content of each other's objects.
- **Cause:** A restore ends only the checkpoints that the cluster lists, and an absent one counts as current. By the code, two copies of a catalog of 81d8f49 that first start together also both serve, since their checkpoints contain different IDs; their `prune` is refused.
- **Possible fixes:** Neither was tried. An instance could store a checkpoint before it ends the previous one, and a restore end the successor of each that is live; a full cluster would then delay the end. Or each restore could end a record that all checkpoints since the previous restore name.
- **Test:** `TestS3RefusesACatalogThatCrashedDuringACheckpointBeforeARestore`, an expected failure.
