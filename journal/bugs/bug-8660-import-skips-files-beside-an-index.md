# Bug 8660: an import skipped everything beside the files of an index

- **Found by** a tester, at 8ba071f7, with `final-operator-import-skips-segments-beside-index`.
- **Symptom.** An operator copies the index and the segments of each old store into one directory. `import --restore` stores no pair, and calls the input deletable. All 20 blobs get 503.
- **Cause.** A directory with a `MANIFEST-*` counted as an index and nothing else, as in [bug 7108](bug-7108-import-skips-sibling-directories.md).
- **Fix.** It omits only Pebble's own files there. A segment or an archive must have a pair, and any other file is read but may have none.
- **Test.** `TestImportReadsEverythingBesideTheFilesOfAnIndex`. The script passes, with 80 pairs stored.
- **Cost.** None for an ordinary store.
