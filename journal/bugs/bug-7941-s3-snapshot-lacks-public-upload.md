# Bug 7941 (open): A snapshot of the S3 catalog cannot delete a public upload that it lacks

- **Found by:** A developer, as the remainder of [bug 7525](bug-7525-s3-snapshot-lacks-publication.md).
- **Symptom:** New public content is uploaded within 10 s before a crash, and a snapshot from before that is served without `finish-restore`. The content stays public by ID until `prune`, also after its key is deleted.
- **Cause:** No row of the snapshot names that blob or its grant.
- **Possible fix:** The rule of 7525 for every grant, by setting `isPublication` in `replaceObject` always. Each public upload would then take as much longer as a publication does, and could leave a tombstone. It was not applied.
- **Test:** The expected failure `TestS3SnapshotDeletesAPublicUploadThatItLacks`.
