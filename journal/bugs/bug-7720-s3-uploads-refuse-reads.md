# Bug 7720 (open): slow S3 uploads take the handlers of reads

- **Found by** a tester, at d74b435e, with the scripts `stress-s3-write-outage-refuses-reads` and `stress-s3-slow-uploads-refuse-reads`.
- **Symptom.** With two of four nodes down and 100 uploads a second, 1,052 of 2,999 reads of cached objects get 503. With 300 slow uploads in 1 GiB of memory, 199 of 199 do.
- **Cause.** `routeRequest` has one semaphore for reads and writes.
- **Possible fix.** Give writes at most half of the handlers, and one owner half of those.
- **Test.** `TestS3ServesReadsBesideSlowUploads` and `TestS3ServesReadsBesideUploadsThatTheClusterRefuses`, expected failures. Both passed with a trial fix.
