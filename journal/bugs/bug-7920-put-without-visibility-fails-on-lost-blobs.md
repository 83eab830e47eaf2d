# Bug 7920: a `put` of several files without a visibility did not repair lost blobs

- **Found by** a tester of [bug 7251](bug-7251-put-publishes-rest-of-private-directory.md), whose fix caused it.
- **Symptom.** After the loss of 6 of 7 disks, `put DIRECTORY` got 503 for good. The client of d74b435e repaired the blobs.
- **Cause.** The client looks up each file's visibility first, and a lost blob answers neither a read nor a certificate request.
- **Fix.** After such a 503, the client uploads the file under a private reference of 1 s, and looks it up again once that has expired.
  Skipping the lookup instead would publish a new file of a private directory after a brief outage.
- **Test.** `TestUploadWithoutAVisibilityRepairsLostFilesAndPublishesNone`.
- **Cost.** Each lost file waits for the retry budget, 30 s by default, with 32 files at a time. [The runbook's flags](../../docs/runbooks.md#gimbalblobslost) avoid that. In an outage, the command fails after two budgets instead of one.
- **Left as it is.** `delete --all` of a lost site manifest still fails. No answer tells a lost blob from an outage, and the manifest is the only list of the site's files, which a takedown must delete.
  The runbook deletes it with `--owner` and `--reference`. Other lost blobs are deleted.
