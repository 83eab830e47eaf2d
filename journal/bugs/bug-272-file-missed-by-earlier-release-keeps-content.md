# Bug 272: a returned file that an earlier release missed keeps deleted content (closed with bug 255)

- **Found by** the model that fixed [bug 180](bug-180-reopen-erases-restore-after-upgrade.md), as the cost of that fix. It is the remainder of bug 255.
- **Symptom.** A file that went missing under an earlier release is put back under a running node. Its content stays until the node restarts.
- **Cause.** The store does not reopen for such a file.
- **Tried.** The reopen, which lost data (bug 180). Without a list of lost pairs, a part that has not arrived looks like erased garbage.
- **Test.** `TestDeletionReachesAReturnedSegmentThatAnEarlierReleaseMissed`, an expected failure.
- **Merged** into bug 255, since the reopen was removed for all files (bug 186).
