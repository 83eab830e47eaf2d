# Bug 8405: a takedown during an outage deleted only the manifest of an intact site

- **Found by** a tester, at 25a950c9, with `check-tools-takedown-during-outage-leaves-files`.
- **Symptom.** The nodes stopped after the command's listing, and returned while it retried the deletion. It exited with 1, the files stayed public, and a repetition could not find them.
- **Cause.** The fix of [bug 8283](bug-8283-takedown-of-a-lost-manifest.md) took one retry budget of 503 for a loss.
- **Fix.** The command then deletes an unused reference, which waits for a write quorum, and reads the manifest again.
- **Test.** `TestCommandsAcceptValidUseBesideProxiesAndOtherOwners`.
- **Cost.** The takedown of a lost site takes two retry budgets. It still takes a second outage, which spans exactly that second read, for a loss.
