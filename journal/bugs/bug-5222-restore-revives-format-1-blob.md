# Bug 5222: `import --restore` revived a deleted blob of format 1

- **Found by** a model tester, on a cluster that 40aec3d had filled.
- **Symptom.** The blobs had been deleted and stored again twice. After the upgrade and the loss of all disks, they were deleted once more. The restore made 10 of 10 readable.
- **Cause.** The import orders records by their epochs, and those of the legacy reference have none. So the old, higher generation won.
- **Fix.** A deletion of the legacy reference also writes the caller's tombstone, which has an epoch. That one now decides. In the same run, 10 of 10 stayed deleted.
- **Rejected.** Letting no legacy record override a tombstone would lose a blob if a stale directory with an earlier deletion is restored first.
- **Test.** `TestImportedLegacyRecordOverridesNoLaterDeletion`.
