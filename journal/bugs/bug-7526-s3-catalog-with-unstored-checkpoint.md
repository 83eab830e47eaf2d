# Bug 7526: An S3 catalog that crashed during a checkpoint was not outdated by a restore

- **Found by:** A tester, in the [review of the catalog's upkeep](../reviews/s3-catalog-upkeep.md), with the first test below.
- **Symptom:** An instance stopped between naming a checkpoint and storing it, and a backup was restored. With the new service token, the replaced catalog passed the check, so both could serve and delete the content of each other's objects.
  So could a restored catalog that had not served before another restore, and two copies of a catalog of 81d8f49 that first started together.
- **Cause:** A restore ends only the checkpoints that the cluster lists, and an absent one counts as current. The two copies have different IDs, so neither ended a checkpoint of the other.
- **Fix:** An instance stores a checkpoint before it names it. It does so one replacement ahead, so a cluster that has become full still ends one checkpoint, as before. `finish-restore` stores a checkpoint too.
  A copy of 81d8f49 stores its identifying records and then lists the cluster's, before it replaces its first checkpoint. Of two that overlap, at least one finds the other and exits.
- **Tests:** `TestS3RefusesACatalogThatCrashedDuringACheckpointBeforeARestore`, `TestS3RefusesARestoredCatalogThatHadNotServedBeforeAnotherRestore`, `TestS3RefusesOneOfTwoCopiesOfTheEarlierReleaseThatStartTogether`.
- **Cost:** One more live record per catalog, and one upload at each start. The first start after 81d8f49 lists the cluster while it serves, and replaces no checkpoint meanwhile. If both copies find each other, both exit, and one needs `finish-restore`.
- **Not covered:** A catalog that d74b435e left with an unstored checkpoint, until it has started. `finish-restore` only warns if the cluster refuses the upload, since a full cluster must remain restorable.
