# Bug 3028: DeleteObjects exceeded its client's timeout with a remote catalog

- **Found by:** The model tester `protocol`, with `protocol-s3-delete-objects-times-out`.
- **Symptom:** With 6 ms to PostgreSQL, boto3's deletion of 1,000 keys timed out after 60 s. With 12 ms, so did all its retries.
- **Cause:** Each key took about 15 round trips, one after another, and nothing was sent meanwhile.
- **Fix:** Up to four chunks of the keys are deleted concurrently, and the client gets the same bytes every 50 s as that of an upload.
- **Test:** `TestS3DeletesTheKeysOfALargeRequestConcurrently`. The script passes with 6 and with 20 ms.
- **Cost and limits:** A request uses up to four of the ten writing connections (see bug 3038). The limits of bug 351 apply to those bytes. Each byte of the status line
  uses up one confirmation, so a slow request whose keys keep changing can get 503.
- **Follow-up:** Behind nginx, boto3 got 504, because the 50 s began only after the keys had been read (the model tester `buffer`, with
  `buffer-s3-delete-objects-504-behind-nginx`). They now include that time (`TestFirstInterimResponseCountsTheTimeSinceStartTime`). Nothing is sent while the keys are read.
