# Bug 280: a second upgrade on a full disk kept deleted content

- **Found by** the model tester `inode`, with `inode-second-upgrade-on-full-disk-keeps-deleted-content`.
- **Symptom.** After an upgrade, a rollback to 253fbd9 and a second upgrade on a full disk, the pairs of 4 of 4 deleted blobs remained after 330 s.
- **Cause.** 253fbd9 keeps the key `c` of bug 260, so its new segments counted as returned. A store with a read-only index cannot salvage those, and erases nothing in them until it has.
- **Fix.** With a read-only index, only an unknown segment without an indexed pair counts as returned. That store does not sweep, so it erases only the extents of deleted pairs. The key stays, and the next writable start salvages the others.
- **Test.** `TestReadOnlyIndexErasesInASegmentThatAnEarlierReleaseCreated` fails without the fix and passes with it. The script passes.
- **Cost.** If every indexed pair of such a segment is deleted before that start, the file is removed unread, as one with a changed time already was.
