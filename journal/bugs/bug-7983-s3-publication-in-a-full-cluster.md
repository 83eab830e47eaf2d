# Bug 7983: A full cluster refuses S3 publications

- **Found by:** A tester of [bug 7525](bug-7525-s3-snapshot-lacks-publication.md), whose fix caused it, with `test-leaks-s3-full-cluster`.
- **Symptom:** With every disk full, two calls of `put-object-acl --acl public-read` got 503 after 46 and 114 s, and the objects stayed private by ID. Both succeeded before that fix. Withdrawals and deletions work.
- **Cause:** A publication replaces the checkpoint, and the successor is an upload.
- **Fix:** A grant ends the catalog's [marker](../design/s3-current-catalog.md#markers) instead, which is a tombstone and needs no upload.
- **Test:** `TestS3PublishesWhileTheClusterRefusesUploads`. In the script, both publications got 200 within 0.1 s.
- **Cost:** That of [7941](bug-7941-s3-snapshot-lacks-public-upload.md).
