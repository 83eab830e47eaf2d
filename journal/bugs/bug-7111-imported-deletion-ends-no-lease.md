# Bug 7111: an imported deletion ended no lease

- **Found by** a tester, at 5ebfcd10, with `operator-imported-deletion-ends-no-lease`.
- **Symptom.** One import revived a blob, and a second brought its tombstone. A gateway still served 6 of 8 blobs 120 s after a repeated deletion's 204.
- **Cause.** The revocation had the tombstone's epoch, which preceded the lease.
- **Fix.** For the retention after a loss, a node lists a record from before it under the epoch in which it merges or loads it. That needs no stored state, so it also holds after a restart or a handover.
- **Test.** `TestImportedDeletionEndsALaterLease`. The script passes.
- **Cost.** In that time, a restart or a handover ends the leases of the blobs with such a record, or of the partition if it has over 8,192. Their reads use slivers until the next epoch. Not measured.
