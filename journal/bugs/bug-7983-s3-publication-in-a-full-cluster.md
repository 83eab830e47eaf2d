# Bug 7983 (open): A full cluster refuses S3 publications

- **Found by:** A tester of [bug 7525](bug-7525-s3-snapshot-lacks-publication.md), whose fix caused it, with `test-leaks-s3-full-cluster`.
- **Symptom:** With every disk full, two calls of `put-object-acl --acl public-read` got 503 after 46 and 114 s, and the objects stayed private by ID. Both succeeded before that fix. Withdrawals and deletions work.
- **Cause:** A publication replaces the checkpoint, and the successor is an upload.
- **Why it stays:** Naming a successor that is not stored is [bug 7526](bug-7526-s3-catalog-with-unstored-checkpoint.md), and keeping the checkpoint is 7525. Both are worse than a 503. No other fix was tried.
- **Test:** The expected failure `TestS3PublishesWhileTheClusterRefusesUploads`.
