# Bug 8700: an import skipped saved data by the name of its directory

- **Found by** a review of the importer after [bug 8660](bug-8660-import-skips-files-beside-an-index.md).
- **Symptom.** `import` called its input deletable although it had segments in `copies/`, `reserve/`, `index-damaged/` or `identity/`. It did so too with a compressed backup, or a segment of another cluster, beside a store.
- **Cause.** Those directories were skipped unread, and any file beside a store was allowed to have no pair.
- **Fix.** Such a directory is read if it has a file with the name of a segment, an archive, a backup or a whole copy. A file with one of the first three names must have a pair, wherever it lies.
- **Test.** `TestImportReadsSegmentsInAnyDirectory`, `TestImportReportsASegmentWithoutPairsInAnyDirectory`.
- **Cost.** An unrelated tar or zip file beside a store fails the command. Name the store itself then.
- **Later.** [Bug 8750](bug-8750-import-skips-compressed-backup.md) also recognises a compressed file by its content.
