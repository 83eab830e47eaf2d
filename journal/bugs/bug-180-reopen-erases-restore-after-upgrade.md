# Bug 180: the reopen erases a restore of files that an earlier release missed

- **Found by** the model tester `extent`, with `extent-reopen-erases-restore-after-upgrade`. The fix of bug 255 caused it.
- **Symptom.** Five nodes missed their segments under 253fbd9, and were upgraded. A preallocated copy stalled for 40 s under the running nodes, and 15 of 16 blobs were lost.
- **Cause.** 253fbd9 lists no lost pairs, so after the reopen the rest of each file was garbage.
- **Fix.** The key `n` has a value for every segment that this release has missed. A segment without one causes no reopen. The script then damaged no file.
- **Test.** `TestStalledRestoreSurvivesIfAnEarlierReleaseMissedTheSegment`.
- **Cost.** For those segments, this undoes the fix of bug 255: see [bug 272](bug-272-file-missed-by-earlier-release-keeps-content.md). `n` can now hold -1.
