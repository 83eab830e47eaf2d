# Bug 3020: returned files that fill the disk are not read

- **Found by** the model tester `extent`, with `extent-returned-files-keep-disk-full`.
- **Symptom.** Repaired segments were copied back until the disk was full. The node did not reopen its store in 150 s, and stayed read-only. No data was lost.
- **Cause.** The reopen waits for a writable index, which the salvage needs, and only the salvage shows that the files are duplicates.
- **Rejected without a trial.** A reopen on the full disk would skip the salvage, and so repeat every 20 s.
- **Test.** `TestReturnedDuplicateIsRemovedFromAFullDisk`, an expected failure.
- **Why it stays open.** The store no longer reopens for returned files ([bug 255](bug-255-returned-segment-keeps-deleted-content.md)), so a running node reads none, whether its disk is full or not.
  Removing one unread could remove the last copy of a pair. A fix needs that of bug 255 first.

## How it ended

Closed by the [one-writer store](../design/one-writer-store.md). The node reports the returned files, also on a full disk, and the operator imports or deletes them. Test: `TestUnknownFileIsReportedOnAFullDisk`.
