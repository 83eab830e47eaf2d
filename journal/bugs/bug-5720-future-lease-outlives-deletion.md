# Bug 5720: a lease for a future epoch kept a deleted blob in a gateway's cache

- **Found by** a review of [lasting copies](../design/lasting-copies.md), in no release.
- **Symptom.** A compromised gateway stores a copy with a lease for epoch 2^40. Every gateway that reads it then served the blob for as long as it cached it,
  also after the blob's deletion and that gateway's revocation. No node needs to lie.
- **Cause.** A revocation changes the lease key, which ends the lease on the disk. But a cached result now stays valid by the lease's epoch alone, and both a
  deletion and a revocation end only earlier epochs. Edges already limited the epoch to their own.
- **Fix.** A gateway does so too.
- **Test.** `TestCachedResultEndsAlthoughItsLeaseNamesAFutureEpoch`. Its file also has the first directed tests of copies with a cache.
