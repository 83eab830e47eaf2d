# Bug 6100: a blocked or deleted part is completed from the part cache

- **Found by** blocking a part, or deleting it with `--all`, between its upload and the completion. The instance that had received it completed the object, and another answered `BlobBlocked` or `InvalidPart`.
- **Cause.** Only the download of a part asked the cluster about it.
- **Fix.** A completion sends a HEAD for each cached part.
- **Test.** `TestS3PartCacheChangesNoOutcome/blocked_part` and `deleted_part`.
