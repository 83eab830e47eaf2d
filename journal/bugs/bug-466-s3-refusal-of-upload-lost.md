# Bug 466: boto3 got a transport error instead of the refusal of an upload

- **Found by:** The model tester `connector`, with `connector-s3-https-refusal-lost`.
- **Symptom:** Over HTTPS, a PutObject of 1 MB or more that was refused before its body, as with 412, raised `SSLError`.
- **Cause:** versitygw discards 256 KiB of an unread body and closes the connection, which resets it. boto3 reads only after it has sent the body.
- **Fix:** After such a response, gimbal-s3 ends its output and discards up to 6 GiB, until the client closes or stalls for 60 s.
- **Test:** `TestS3RefusalReachesAClientThatSendsItsWholeBodyFirst`.
- **Cost:** Such a client transfers the whole body of a refused upload.
