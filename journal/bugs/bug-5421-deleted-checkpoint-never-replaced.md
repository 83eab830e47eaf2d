# Bug 5421 (fixed): An S3 checkpoint whose blob was deleted is never replaced

- **Found by:** A model's test before the release, with `gimbal delete --all` of the checkpoint's blob. A gateway writes the same tombstone over an abandoned write.
- **Symptom:** The instance logged a warning every 3 s. No later copy of the catalog was recognised as outdated, and a new service token went unrecorded.
- **Cause:** The checkpoint counted as absent, and storing it again needed a reservation, which an instance refuses so as never to revive one.
- **Fix:** The instance checks the catalog again, and replaces the checkpoint.
- **Test:** `TestS3ReplacesACheckpointWhoseBlobWasDeleted`.
