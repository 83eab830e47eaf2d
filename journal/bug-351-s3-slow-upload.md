# Bug 351: A slowly stored PutObject exceeded its client's timeout (partly open)

- **Found by:** The model tester `s3`, as a lead that another model reproduced.
- **Symptom:** With 500 KB/s to the gateway, `aws s3api put-object` of 40 MB failed with a read timeout after 61 s. Its retries did not
  succeed either.
- **Cause:** Nothing was sent while the cluster stored the body, and an abandoned write does not commit.
- **Fix:** An upload sends the next byte of its status line every 50 s. The same command succeeded after 82 s.
- **Test:** `TestSlowUploadSendsABytePerMinuteAndLeavesTwoConfirmations`, which covers the timer alone.
- **Cost and limits:** Open: only seven bytes are common to all responses, so a client still times out after 260 s
  (`TestUploadOfTenMinutesSendsABytePerMinute`, expected to fail). nginx takes an interim response for the final one, and clients take a
  PutObject's 200 for success.
