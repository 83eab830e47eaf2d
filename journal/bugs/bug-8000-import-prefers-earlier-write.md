# Bug 8000: an import of disks from both sides of a loss restored the earlier write

- **Found by** a tester of [bug 7112](bug-7112-record-ahead-of-its-era.md), with `test-losses-import-prefers-earlier-write`.
- **Symptom.** Blobs are public in era 3. A restore forgets that era, they are stored as private, and all disks are lost again.
  One `import --restore` of both sets of disks exits 0, and 4 of 4 blobs are public. With one command for each set, they stay private.
  In the simulation, an earlier tombstone also hides a later upload.
- **Cause.** The importer merges its inputs before it offers them, and did so by rank alone. The owners never saw the later record.
- **Fix.** That merge puts the committee's losses before the ranks, as an index does.
- **Test.** `TestImportOfDisksFromBothSidesOfALossRestoresTheLaterWrites`.
- **Cost.** None.
- **Not covered, only reasoned.** A committee that is restored from a backup older than the first loss does not list it. Separate commands are still safe then, since the owners compare epochs.
