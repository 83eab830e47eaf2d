# Bug 8285: `prewarm` of a site without `--site` loaded only the manifest

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** It exited with 0, and printed nothing, as after any success.
- **Cause.** A manifest is a blob like any other.
- **Fix.** It refuses a blob that has a live reference named `site/ID` of its own ID. A success prints the number of blobs, their size and the end time.
- **Test.** `TestCommandsReportWhatTheyDid`.
- **Cost.** None. Nothing lists the prewarmed blobs, which would be a new feature.
