# Bug 7352: an older copy of a segment kept deleted content under a running node

- **Found by** a tester, as the remainder of [bug 260](bug-260-deletion-while-segment-is-missing.md). It was a row of `docs/limits.md` at d74b435e.
- **Symptom.** A backup was copied over a segment of a running node. Content that the node had erased stayed until its next start, or for good if it first erased something else in that file.
- **Cause.** Only a start compared the file's modification time with that of its latest erasure, and every erasure replaced that time.
- **Fix.** The store also compares it every 30 s and before each erasure, and then sweeps the segment as a start does. Its own writes increase the segment's size, so they cause no sweep.
- **Why this loses nothing.** Bugs 170, 180 and 186 erased files that the index did not describe. This concerns only listed segments, and erases only the bytes between their indexed and unreadable pairs.
  A file that is still short is left alone, and a copy that continues causes another sweep.
- **Rejected without a trial.** Erasing all gaps in each scrub needs no time stamp, but takes up to six days, and rewrites every gap on a file system without holes.
- **Tests.** `TestRunningStoreErasesDeletedContentInAnOlderCopyOfASegment`, `TestOwnWritesCauseNoSweep`.
- **Cost.** One `stat` every 30 s for each segment with erased bytes.
- **Limit.** A copy is missed if the node itself writes or erases in that file between the same two checks, and the copy damages none of its pairs.
