# Bug 487: gimbal-s3 did not recreate a removed --dir

- **Found by:** The model tester `probe`, with `probe-s3-removed-empty-directory`.
- **Symptom:** With a PostgreSQL catalog, uploads above 512 KiB got 500 after a cleanup of empty directories.
- **Cause:** `--dir` then contains only `spool`, so the cleanup removed both. The fix of bug 471 recreated only `spool`.
- **Fix:** `createSpoolFile` uses `os.MkdirAll`.
- **Test:** `TestS3RecreatesTheParentOfItsSpoolDirectory`.
- **Cost:** None.
