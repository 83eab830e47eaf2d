# Bug 6104: private parts stay on disk after their upload has ended

- **Found by** aborting or completing an upload through a second instance. The first kept its unlinked files, which no deletion or `purge` reached, until their timeout of 15 minutes.
- **Cause.** Only the instance that ended an upload evicted its parts, and only those that had already arrived.
- **Fix.** While it has cached parts, an instance asks the catalog once a second which of their uploads have ended.
- **Test.** `TestS3PartCacheChangesNoOutcome/uploads_that_another_instance_ends`.
