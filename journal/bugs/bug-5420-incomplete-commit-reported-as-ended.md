# Bug 5420 (fixed): A current S3 catalog is refused as an outdated copy

- **Found by:** A model's test before the release, with three instances on one PostgreSQL catalog and a checkpoint interval of 5 ms. An instance exited within 25 s.
- **Symptom:** `error: the catalog is an outdated copy`. The catalog was then marked as a backup, so no instance could start before `finish-restore`.
- **Cause:** A gateway answered `X-Reference-State: ended` if a quorum lacked a reference and any vote had a record of it, even a live one. That is the state of a checkpoint
  whose commit is in progress or was interrupted.
- **Fix:** `ended` requires a tombstone or an expired record, as documented.
- **Test:** `TestReferenceEndsOnlyByATombstoneOrItsExpiry`.
