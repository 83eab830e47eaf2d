# Bug 7259: `site get` failed where a file became a directory

- **Found by** a tester, at d74b435e (`connector-site-get-fails-when-file-becomes-directory`).
- **Symptom.** Every run failed with `mkdirat levels: file exists`.
- **Cause.** Only a file at the same path was replaced.
- **Fix.** A regular file at a parent's path, or an empty directory at the file's, is removed. A directory with files gives an error, since `site get` leaves other files.
- **Cost.** None.
- **Test.** `TestSiteDownloadUpdatesAnEarlierVersionThroughADecompressingCache`.
