# Bug 357: S3 writes failed within 1 s while the gateway restarted

- **Found by:** The model tester `bucket`, with `bucket-gateway-restart-fails-writes`.
- **Symptom:** With the only gateway down for 8 s, PutObject got 503 after 0.9 s, and `aws s3 cp` failed.
- **Cause:** Writes shared the check of the access key with reads, whose retry budget the fix of bug 501 had cut to 0.9 s.
- **Fix:** A write repeats an unanswered key check for 30 s, before its authentication and before its commit. A presigned POST has its key in
  the body, so it first waits until a gateway answers.
- **Test:** `TestS3WriteRetriesItsKeyCheck`.
- **Cost and limits:** One gateway request more per presigned POST. During an outage, a write occupies one of the 2,048 handlers for 30 s before
  its signature is verified.
