# Bug 7720: slow S3 uploads take the handlers of reads

- **Found by** a tester, at d74b435e, with the scripts `stress-s3-write-outage-refuses-reads` and `stress-s3-slow-uploads-refuse-reads`.
- **Symptom.** With two of four nodes down and 100 uploads a second, 1,052 of 2,999 reads of cached objects get 503. With 300 slow uploads in 1 GiB of memory, 199 of 199 do.
- **Cause.** `routeRequest` has one semaphore for reads and writes.
- **Fix.** Reads and writes have separate handlers, and one address or owner gets seven eighths of them ([s3-admission.md](../design/s3-admission.md)). A POST form holds none until it is
  authenticated, and counts as an idle connection meanwhile. A refusal does not wait for the rest of the body. No read of either script fails now.
- **Cost.** One address or owner has an eighth fewer concurrent writes. A further one now waits 0.7 s for a handler before it is refused.
- **Tests.** `TestS3ServesReadsBesideSlowUploads`, `TestS3ServesReadsBesideUploadsThatTheClusterRefuses`, `TestS3ServesOthersBesideUnfinishedAnonymousForms`,
  `TestS3RefusesExcessUploadsOfAnOwnerAndAdmitsAnother` and `TestPausedDownloadsOfOneAddressLeaveMemoryForAnother`.
