# Bug 7581: `delete --all` of a site succeeded without its manifest

- **Found by** a tester, at 2f8e9b78 (`retest-clients-takedown-passes-without-manifest`).
- **Symptom.** It exited with 0 and left the files, if the owner or an older client had deleted the manifest. So did the repetition of a failed takedown of a private site.
- **Cause.** Only the manifest's reference name shows a site, and the listing omits deleted references.
- **Fix.** `DeleteAll` still sends its deletion, but returns `ErrNotFound` if no reference was listed, as `--owner` does. Listing tombstones would miss those that a deletion of all references has replaced. Files also stay if the manifest is held only under another name than `site/ID`, like any other blobs of that owner.
- **Cost.** A repeated `delete --all` fails, as it did after the retention. The HTTP request still gets 204.
- **Test.** `TestTakedownFailsIfTheManifestIsAlreadyDeleted`. `TestTakedownOfASiteDeletesItsFilesOrFails` no longer repeats `delete --all`.
