# Bug 3049 (closed with bug 3033): a second restart brought back bug 3036

- **Found by** the model tester `extentmap`, with `extentmap-second-restart-keeps-killed-upload`.
- **Symptom.** After the kill of bug 3036, the node restarted again within 2 s. It kept 14 MB of the aborted pair, and stayed `catching_up` for 330 s.
- **Cause.** The first start deleted key `w`, but only the first garbage collection removes the file. The second start salvaged it again, and listed the pair as lost.
- **Tried and undone.** A key that matched a salvaged partial pair stayed until its file was removed. Key `w` itself is gone, because of [bug 192](bug-192-stale-unfinished-key-erases-partial-copy.md).
- **Test.** `TestOwnPartialWriteIsRemovedAfterACrashAndAnImmediateRestart` is an expected failure of [bug 3033](bug-3033-kept-pair-blocks-own-repair.md).
