# Bug 230: A download by key continued for minutes after the deletion

- **Found by:** The model tester `s3`, with `s3-download-outlasts-deletion`.
- **Symptom:** A download at 40 KiB/s was still running after 180 s.
- **Cause:** The gateway's reset reached gimbal-s3 only after it had relayed its receive buffer.
- **Fix:** A running download asks a gateway every 5 s, and resets the client's connection once the blob is absent, blocked or forbidden.
- **Second fix:** The check ended once the last byte was in the send buffer, which holds up to 4 MiB. It now continues until the kernel has sent that byte.
- **Third fix:** That wait ran after fasthttp had marked the connection as idle, so SIGTERM closed it, and the kernel sent the rest (the model tester `buffer`, with
  `buffer-s3-shutdown-keeps-deleted-download`). The wait is now part of the response, so a shutdown waits for it. It omits the last 4 KiB, which fasthttp buffers.
  The kernel still sends the rest after SIGKILL: `TestS3ResetsADownloadThatIsInTheSendBufferAfterSIGKILL` is expected to fail.
- **Test:** `TestS3ResetsASlowDownloadOfADeletedObject`, `TestS3ResetsADeletedObjectsDownloadThatIsInTheSendBuffer`,
  `TestS3ResetsADownloadThatIsInTheSendBufferAfterSIGTERM`.
- **Cost and limits:** One HEAD request per 5 s of a download, and a few system calls at its end, not timed. The wait needs Linux. It ends after one to two
  minutes without progress, when the connection counts as idle, so a client that pauses for that long can still fetch the send buffer.
- **End:** A download sets `SO_LINGER` to 0 until its last byte is sent, so the end of the process resets it. One that stalls in the send buffer is reset too, and a download polls its row. See [the redesign](../design/s3-grants.md). Tests: `TestS3ResetsADownloadThatIsInTheSendBufferAfterSIGKILL`.
