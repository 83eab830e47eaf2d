# Bug 471: gimbal-s3 did not recreate a removed spool directory

- **Found by:** The model tester `connector`, with `connector-s3-removed-spool-directory`.
- **Symptom:** After a cleanup of empty directories, uploads above 512 KiB got 500.
- **Cause:** Only the start created the directory.
- **Fix:** So does each spool file, but not the directory's parents.
- **Test:** `TestS3RecreatesARemovedSpoolDirectory`.
- **Cost:** One system call per spool file.
