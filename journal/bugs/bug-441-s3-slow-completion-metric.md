# Bug 441: A slow completion that failed was counted as OK

- **Found by:** The model tester `s3`, as a lead that another model reproduced.
- **Symptom:** `gimbal_s3_requests_total` had the code `OK` for a completion whose body was an error.
- **Cause:** The request was counted with its status line.
- **Fix:** It is counted when its result is sent, or as `ServiceUnavailable` when its client has left.
- **Test:** `TestS3CountsASlowCompletionByItsOutcome`.
- **Cost and limits:** Its line `request` in the log still has the code `OK`. The line `completion` has the outcome.
