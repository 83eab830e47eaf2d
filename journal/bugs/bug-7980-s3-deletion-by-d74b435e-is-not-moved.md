# Bug 7980: A signed URL read what d74b435e deleted during a rolling upgrade

- **Found by:** A tester, with `retest-s3-rolling-upgrade`. The changelog only warned of it.
- **Symptom:** An instance of d74b435e deletes an object after another has migrated the catalog. The object kept the reference through which a signed token reads for 48 hours, also after the upgrade.
- **Cause:** Only the migration queued moves for garbage that had none.
- **Fix:** Each instance queues the missing moves when it starts. In a rolling upgrade, the last one starts after d74b435e has stopped.
- **Test:** `TestCollectorMovesGarbageThatHasNoQueuedMove`. The script passes.
- **Cost:** One scan of the garbage table per start, in the background.
