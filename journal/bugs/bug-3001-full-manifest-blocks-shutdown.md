# Bug 3001: a failing manifest write blocks the shutdown

- **Found by** the model tester `window`, with `window-full-manifest-blocks-shutdown`. The fix of bug 379 caused it.
- **Symptom.** A node whose manifest got ENOSPC still ran 75 s after SIGTERM.
- **Cause.** The maintenance task waited for Pebble's manifest lock. Only `Close` ends the retries that hold it, and `Close` follows that task.
- **Fix.** The compaction pause is updated on a goroutine that `Close` awaits after it has ended the retries.
- **Test.** TestStoreStopsWhileWritesToTheManifestFail.
- **Cost.** None.
