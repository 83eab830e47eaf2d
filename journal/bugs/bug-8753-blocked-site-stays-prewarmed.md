# Bug 8753 (open): a blocked site's files cannot be released by its ID

- **Found by** a tester, at cd7b8523, with `verify-ops-prewarm-release-of-blocked-site`.
- **Symptom.** A prewarmed site is blocked. `prewarm SITE --site --duration 0s` fails, and the command without `--site` asks for that flag. The files keep their cache memory, so the next prewarm may not fit.
- **Cause.** Only the manifest names the files, and a gateway refuses to read a blocked one.
- **Not tried.** Storing each prewarmed file's site in the policy, which changes its format, or letting an operator list a blocked manifest, which needs an exception in the gateway's enforcement of blocks.
- **Expected failure.** `TestPrewarmReleasesABlockedSite`.
