# Bug 3032: an idle node with a full disk spent its reserve on the scrub's cursor

- **Found by** the model tester `operator`, with `operator-scrub-cursor-drains-reserve`.
- **Symptom.** Without any request, the index's log grew by over 500 bytes a minute, and the node removed a file of `reserve/`. Refused deletions would follow after hours; that was calculated, not run.
- **Cause.** The fix of bug 177 saved the cursor every minute, whatever the free space.
- **Fix.** The save is skipped while writes fail or under a quarter of the reserve is free. Skipping it whenever the store refuses new pairs would have brought bug 177 back for every node at its capacity.
- **Test.** `TestScrubSavesItsCursorOnlyWhileTheIndexHasSpace` fails without the fix and passes with it. The script passes.
- **Cost.** A node that restarts in that state resumes the scrub at the last saved cursor.
