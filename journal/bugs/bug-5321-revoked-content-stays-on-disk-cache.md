# Bug 5321: blocked and deleted content stayed in a disk cache for up to 24 hours

- **Found by** the model that wrote the cache, as an open design point; a model tester reproduced it.
- **Symptom.** Nodes erase a deleted blob within an hour. A large disk cache kept it for up to a day, and any cache kept a private one for 12 hours. It was not served.
- **Cause.** Only the sweep removed files, and it asks the cluster about every blob at 20 a second.
- **Fix.** A purge compares the file names with the blocklist and the revocation feed every minute ([design](../design/disk-cache.md#removal)). Expiries still wait for the sweep.
- **Tests.** `TestDeletedContentLeavesTheDiskCacheWithinMinutes`, `TestBlockedAndDeletedContentDoesNotWaitForTheSweep`.
