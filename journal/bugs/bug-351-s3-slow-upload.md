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
- **Third fix:** nginx 1.22 takes a `100 Continue` for the final response, but then passes every byte on to an HTTP/1 client, and each restarts its
  timeout. So aws-cli and boto3, if they lack `Expect`, get one every 50 s with `X-Accel-Buffering: no`, and the final response closes the connection.
  Through nginx with its default timeouts, aws-cli 1.45 failed after 61 s before. With the store delayed by 280 s it now succeeds, gets the 412 of a lost race,
  and commits nothing if it is killed (`TestInterimResponsesContinueAndThenCloseTheConnection` covers the timer). aws-cli 2 was not run.
- **Fourth fix:** requests, urllib and urllib3 also use Python's `http.client`, and now get the same interim responses. With a timeout of 60 s and a
  store of 280 s, each failed before, and succeeds now: directly, and through one and two nginx proxies (bug 3009).
- **Cost:** For these uploads, nginx sees the status 100 in place of the final one.
- **Open:** For other clients without `Expect`, the bytes still end after 200 s, and do not restart nginx's timeout (`TestUploadOfTenMinutesSendsABytePerMinute`,
  expected to fail). Clients take a PutObject's 200 for success, so the status must wait. Each way to send more bytes before it broke a client in a trial with a mock server:

  | Bytes | Clients that fail, of Python, curl 7.88, Go, Java 17, Node.js 20 and nginx 1.22 |
  |---|---|
  | `100 Continue` | nginx with an HTTP/2 client, which a server behind it cannot recognise |
  | `102 Processing` | Python, nginx |
  | Spaces after the version | Java, Node.js |
  | Zeros in the version | curl, Go, Java, Node.js |
  | Empty lines | All but Node.js |

- **Why a refusal is no fix:** Two clients sent the same kind of request, with timeouts of 60 and 600 s, for a store of 280 s. The first timed out
  after 261 s and committed nothing; the second got 200 after 283 s. No request states its timeout, so a refusal in time for the first would fail the
  second, which works today. Behind nginx it would have to come within 60 s. There a client with a longer timeout already gets nginx's 504, and
  nothing is committed.
- **Failed attempt:** A mock server sent `HTTP/1.1 200 OK` early, padded the reason phrase or a header without limit, and reported a failure by a reset before the end of the header. urllib, urllib3 2.7,
  curl 7.88 and Node.js 20 all handled the success and the reset. But HAProxy 2.6 in TCP mode passes a reset on as a FIN, and Python's `http.client` then returns the 200: urllib with both forms, even
  after `Content-Length: 1`, and urllib3 with the padded phrase. Programs on that library with a `User-Agent` of their own cannot be recognised, so they would take a failed upload for a saved one.
