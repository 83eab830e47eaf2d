# Bug 8704: the release of a prewarmed site kept its files

- **Found by** a tester, at 8ba071f7, with `final-operator-prewarm-release-keeps-site`.
- **Symptom.** `prewarm SITE --duration 0s` printed `Released 1 blob`, and the next prewarm did not fit. The files of a deleted site could not be released.
- **Cause.** A release skipped the check for a site, and only a live manifest named the files.
- **Fix.** A release of a site needs `--site` too. The release of an absent blob also releases all prewarmed blobs that are absent.
- **Test.** `TestPrewarmReleasesTheFilesOfASite`. Both cases of the script pass.
- **Cost.** A release looks its blobs up. Without `--site`, it warns and proceeds if that fails or takes 20 s. A deleted site's file that has another live reference stays prewarmed.
