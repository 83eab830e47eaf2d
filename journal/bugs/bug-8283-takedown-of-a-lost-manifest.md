# Bug 8283: a site with a lost manifest could not be taken down

- **Found by** a review of [bug 7253](bug-7253-site-takedown-leaves-files.md).
- **Symptom.** `delete --all` and `delete --owner` failed with 503 on every run and deleted nothing, so the site would return with its manifest, and its nodes stayed `catching_up`.
- **Cause.** The takedown kept a manifest that it could not read, as the only list of the files. It is not the only one: each file has a reference named `site/ID`.
- **Fix.** If the retry budget ends with 503 `unavailable`, it deletes the manifest, and fails with the command that lists the files. An overloaded or unreachable gateway still deletes nothing.
- **Rejected.** Finding the files in the command needs a listing of the whole cluster, for which a token has no right.
- **Test.** `TestTakedownOfASiteWithALostManifestFinishes`, which also runs the manual's command for the files.
- **Cost.** It took a long outage for a loss: [bug 8405](bug-8405-takedown-during-an-outage-leaves-files.md).
