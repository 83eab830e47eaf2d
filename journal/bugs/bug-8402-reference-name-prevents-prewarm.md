# Bug 8402: another owner's reference made a blob impossible to prewarm

- **Found by** a tester, at 25a950c9, with `check-tools-reference-name-prevents-prewarm`.
- **Symptom.** `prewarm` called an ordinary blob a site, and `--site` called it no manifest.
- **Cause.** The fix of [bug 8285](bug-8285-prewarm-omits-the-files-of-a-site.md) took one reference named `site/ID` as proof, but any owner may use that name.
- **Fix.** It refuses only if every live reference has that name.
- **Test.** `TestCommandsAcceptValidUseBesideProxiesAndOtherOwners`.
- **Cost.** A manifest that also has another reference is loaded without its files, and the output says `1 blob`.
