# Bug 7254: `site delete` succeeded without deleting the files

- **Found by** a tester, at d74b435e (`use-site-delete-leaves-files`).
- **Symptom.** After another command had deleted the manifest, `site delete ID` printed `deleted`, and all files stayed.
- **Cause.** It took an absent manifest for proof that it had already run.
- **Fix.** It completes the manifest's deletion, and fails with `ErrManifestUnreadable`. A marker reference that shows a finished deletion was rejected: it needs the right to write, and outlasts the next `site put`.
- **Cost.** A repeated `site delete ID` fails.
- **Test.** `TestTakedownOfASiteDeletesItsFilesOrFails`. `TestSiteCommandsActOnOneWholeSite` no longer repeats `site delete ID`.
