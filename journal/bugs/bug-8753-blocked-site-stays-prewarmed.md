# Bug 8753: a blocked site's files could not be released by its ID

- **Found by** a tester, at cd7b8523, with `verify-ops-prewarm-release-of-blocked-site`.
- **Symptom.** A prewarmed site was blocked. `prewarm SITE --site --duration 0s` failed, and the command without `--site` asked for that flag. The files kept their cache memory, so the next prewarm did not fit.
- **Cause.** The command found the files only through the manifest, and a gateway refuses to read a blocked one.
- **Fix.** The release of a blocked site selects the prewarmed blobs that have a reference named `site/ID`. That needs no new field in the policy, and no exception to a block.
- **Test.** `TestPrewarmReleasesABlockedSite`. The script passes.
- **Cost.** Such a release looks up every prewarmed blob, as that of a deleted site does. A file of a handwritten manifest that never had that reference must be released by its ID.
