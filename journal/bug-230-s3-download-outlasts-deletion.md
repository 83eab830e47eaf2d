# Bug 230: A download by key continued for minutes after the deletion (partly open)

- **Found by:** The model tester `s3`, with `s3-download-outlasts-deletion`.
- **Symptom:** A download at 40 KiB/s was still running after 180 s.
- **Cause:** The gateway's reset reached gimbal-s3 only after it had relayed its receive buffer.
- **Fix:** A running download asks a gateway every 5 s, and resets the client's connection once the blob is absent, blocked or forbidden.
- **Test:** `TestS3ResetsASlowDownloadOfADeletedObject`.
- **Cost and limits:** One HEAD request per 5 s of a download. Once the last byte is in the send buffer, the download finishes.
- **Open:** `TestS3ResetsADeletedObjectsDownloadThatIsInTheSendBuffer` is expected to fail. Continuing the check until the client has acknowledged the
  last byte was not tried.
