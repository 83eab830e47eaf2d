# Bug 8740: An S3 object that is deleted or replaced before an import has no retention (open)

- **Found by:** A tester of [bug 8680](bug-8680-import-revives-deleted-s3-object.md), with `verify-catalog-deletion-before-import-has-no-retention`.
- **Symptom:** An object is replaced between `declare-lost` and `import --restore`. The import counts its pairs as deleted, and a restore of an earlier backup drops the object. Replaced after the import, it comes back.
- **Cause:** The gateway refuses the retained reference of a blob without a live one. Since the fix of bug 8680, the move still deletes the old reference, which was the only one.
- **Why that fix stays:** The client has asked to remove this content, and only a later restore of the catalog needs it. Without the fix, a signed URL reads it after an acknowledged deletion.
- **Failed attempt:** A key's move kept the old reference, and was retried until the import. The move's error then fails the client's deletion, as `TestDeletionEndsAReferenceThatTheClusterHasLost` showed, and a blob that was taken down looks the same.
  Ignoring that error would let a signed URL read the deleted object from the import until the next retry.
- **Considered, not built:** Accepting a retained reference without a live one would give a blob a live reference again after `gimbal delete --all`.
- **Test:** `TestImportRecoversTheRetainedContentOfADeletedObject`, an expected failure.
