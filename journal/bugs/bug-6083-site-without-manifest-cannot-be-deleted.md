# Bug 6083: the files of a site without a readable manifest could not be deleted

- **Symptom.** After a block of the manifest, `site delete` failed with 451. After a `site put` that could not finish, for example over a blocked file, the user did not even know the site's ID. The files' references stayed, by default for ever.
- **Cause.** Only the stored manifest listed the files.
- **Fix.** `site delete --from DIR` computes the manifest from the directory.
- **Limit,** as [the manual](../../docs/sites.md#store-and-manage-a-site) states. Without the directory, the manifest must still be unblocked. After its deletion by another command, `site delete ID` succeeds and deletes no file, since that looks like a repetition.
- **Test.** `TestSiteWithoutAReadableManifestIsDeletedByItsDirectory`.
