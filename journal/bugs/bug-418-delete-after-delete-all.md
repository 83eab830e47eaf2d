# DELETE got 404 after a deletion of all references

- **Found by** the model testers history and write.
- **Cause:** the tombstone of all references replaces the record that showed that the reference existed.
- **Fix:** a tombstone above it gets a nonzero marker as its metadata hash, which yields 204.
- **Test:** `TestDeletionAfterDeleteAllSucceedsRepeatedly`.
- **Cost and limits:** a reference of that blob that never existed got 204 too: see bug 437.
