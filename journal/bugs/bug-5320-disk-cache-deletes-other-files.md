# Bug 5320: the disk cache deleted files that it had not written

- **Found by** a model tester, by reading the code and then in a test.
- **Symptom.** If `disk-cache` was a link to, or a mount of, a disk with other users, their directories named `000` to `3ff` (such as `100`) were deleted
  with all their content: by a start without the flag, and by each listing with it. A listing also emptied the target of a link with such a name, and `sweep.json` was overwritten.
- **Cause.** `os.RemoveAll` of every numbered directory, and of every entry whose name did not parse.
- **Fix.** One function lists the cache's own files: regular ones with a stripe's name in that stripe's directory. Nothing else is removed, and no removal is recursive.
- **Test.** `TestFilesOfOthersAreNeverRemoved`. `TestSweepRemovesWhatMayNotBeServed` no longer expects the removal of a foreign file.
