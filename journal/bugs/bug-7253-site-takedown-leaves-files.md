# Bug 7253: a site's takedown left its files public

- **Found by** a tester, at d74b435e (`use-site-takedown-leaves-files`).
- **Symptom.** `delete ID --owner pirate` exited with 0, and deleted only the manifest, which was the only list of the files.
- **Cause.** A takedown acted on one blob, although the name `site/ID` shows a site.
- **Fix.** `DeleteOwnerReferences` and `DeleteAll` first delete each such owner's `site/ID` references to the files. They fail if the manifest cannot be read. A private manifest is deleted even so, since the operator can never read it and its signed URLs must end.
- **Cost.** `DeleteAll` sends one more request, and needs a gateway of format 3.
- **Test.** `TestTakedownOfASiteDeletesItsFilesOrFails`.
