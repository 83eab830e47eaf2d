# Bug 279: a deleted unreadable pair stayed while its segment had another one

- **Found by** the model tester `inode`, with `inode-zeroed-pair-keeps-deleted-content`.
- **Symptom.** Zeros damaged two adjacent pairs on a full disk, and one blob was deleted. 99% of its pair was still in the file after 330 s.
- **Cause.** Only a sweep erases an unreadable pair, and it skipped every segment that had one. The fix of bug 182 made zeroed pairs unreadable; read errors had the same effect before.
- **Fix.** A sweep counts the listed unreadable pairs as live, and skips only a segment with unlisted ones. Forgetting an unneeded pair schedules a sweep.
- **Rejected.** Adding the pair's extent to the garbage. The extent of an aborted pair may overlap its successor.
- **Test.** `TestDeletedUnreadablePairIsErasedBesideAnotherUnreadablePair`, with zeros and with `EIO`, fails without the fix and passes with it. The script passes.
- **Cost.** Up to one more sweep in each round of garbage collection in which such a pair was repaired or deleted.
