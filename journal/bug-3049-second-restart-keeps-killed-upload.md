# Bug 3049: a second restart brought back bug 3036

- **Found by** the model tester `extentmap`, with `extentmap-second-restart-keeps-killed-upload`.
- **Symptom.** After the kill of bug 3036, the node restarted again within 2 s. It kept 14 MB of the aborted pair, and stayed `catching_up` for 330 s.
- **Cause.** The first start deleted key `w`, but only the first garbage collection removes the file. The second start salvaged it again, and listed the pair as lost.
- **Fix.** A key that matches a salvaged partial pair stays until its file is removed.
- **Test.** `TestOwnPartialWriteIsRemovedAfterACrashAndAnImmediateRestart` fails without the fix and passes with it. The script passes.
- **Cost.** None. No format changes. By the code, a crash within about 2 s of an aborted upload leaves the same state; that belongs to bug 3033.
