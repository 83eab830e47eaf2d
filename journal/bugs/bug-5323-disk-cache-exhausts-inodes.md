# Bug 5323: a disk cache took every inode, and then never changed again

- **Found by** a model tester, on a tmpfs of 500 MB with 200 inodes.
- **Symptom.** Every write failed with `ENOSPC` and nothing was evicted, so a new working set never entered. Other users of the file system could create no file either. On a default ext4 that needs only blobs below 16 KB.
- **Cause.** The reserve counted bytes only.
- **Fix.** The free size is limited to the share of the inodes that are free.
- **Test.** `TestCacheEvictsBeforeItsFileSystemLacksInodes`.
