# Bug 7107: an import restored no old reference from a disk that had been found old

- **Found by** a tester, at 5ebfcd10, with `operator-import-ignores-marker-of-old-disk`.
- **Symptom.** "32 deleted. The input can be deleted", and 8 undeleted blobs got 404.
- **Cause.** The importer did not read the marker that an old store keeps. It then forgot the live records that it distrusted, and another reference's tombstone decided.
- **Fix.** It reads that marker. A blob with a distrusted live record from before a loss is never `deleted`.
- **Test.** `TestImportOfADiskThatWasFoundOldLosesNoOldReference`. The script passes.
- **Cost.** None known.
