# Bug 248: two racing uploads both reported `private`, but the blob had been public

- **Found by** the model tester `race`, with `race-default-upload-exposes-private`. One upload had `visibility=private`, the other no `visibility`. An anonymous client read 10 of 20 such blobs.
- **Cause:** the second took no commit lock. It sent a public record, which the nodes merged and refused, and then adopted the other's visibility.
- **Fix:** that of bug 152. The upload takes the lock, so it is either certified as public or sends no public record. If a fault defeats the lock, it gets 503.
- **Test:** `TestUploadThatSentAPublicRecordIsNotCertifiedAsPrivate`. The script shows 0 of 205.
