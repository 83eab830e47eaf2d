# Bug 8750: an import called a compressed backup deletable

- **Found by** a tester, at cd7b8523, with `verify-ops-import-inputs`.
- **Symptom.** A backup of segments lies beside a store as `backup.tbz2` or `backup.bz2`. `import` reads none of its pairs, exits with 0, and calls the input deletable.
- **Cause.** [Bug 8700](bug-8700-import-skips-files-by-their-directory.md) recognises a backup only by a list of extensions.
- **Fix.** A file that starts with the signature of gzip, bzip2, xz, zstd, lz4, zip or 7z fails the import, even if some of its pairs are verbatim. Only a file beside a store with the name of a rotated log is exempt.
- **Test.** `TestImportReportsACompressedFileUnlessItIsALog`.
- **Cost.** An unrelated compressed file beside a store fails the command. Name the store itself then.
- **Not covered.** An encrypted backup beside a store, or one in another format, still counts as a log unless its name shows what it is.
