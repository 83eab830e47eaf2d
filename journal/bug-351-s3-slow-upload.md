# Bug 351: A slowly stored PutObject exceeded its client's timeout (partly open)

- **Found by:** The model tester `s3`, as a lead that another model reproduced.
- **Symptom:** With 500 KB/s to the gateway, `aws s3api put-object` of 40 MB failed with a read timeout after 61 s. Its retries did not
  succeed either.
- **Cause:** Nothing was sent while the cluster stored the body, and an abandoned write does not commit.
- **Fix:** An upload sends the next byte of its status line every 50 s. The same command succeeded after 82 s.
- **Second fix:** Only seven bytes are common to all responses, so a client still timed out after 260 s. If the request has
  `Expect: 100-continue`, those bytes now become another `100 Continue`, and a new status line begins. With the store delayed by 330 s, aws-cli
  failed after 261 s before, and succeeded after it, as did boto3 and curl. So did boto3 through nginx, which removes `Expect`, with timeouts of
  10 minutes. A copy that reads its source sends the same bytes; that was not run.
- **Test:** `TestSlowUploadSendsABytePerMinuteAndLeavesTwoConfirmations` and `TestSlowUploadWithExpectSendsBytesEveryMinute`, which cover the timer alone.
- **Cost and limits:** Open: without `Expect`, the bytes still end after 200 s (`TestUploadOfTenMinutesSendsABytePerMinute`, expected to fail).
  Such a peer may be nginx, which takes an interim response for the final one, and clients take a PutObject's 200 for success.
