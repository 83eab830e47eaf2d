# Bug 156: a deduplicating upload repeated a superseded write

- **Found by** the model tester `commit`, with `commit-put-repeats-superseded-write`. `gimbal put` of a directory sent a PUT after its `POST /references` had got 503 `superseded`,
  which made 29 of 32 deleted blobs public again.
- **Cause:** the Go client discarded every error of that POST.
- **Fix:** it returns `ErrIndeterminate` from the POST. After any other unknown outcome it still uploads, as a retry would, and reports a refusal of the PUT as `ErrIndeterminate`.
- **Test:** `TestSupersededDeduplicationIsNotFollowedByAnUpload`, `TestRefusalAfterADeduplicationWithUnknownOutcomeIsIndeterminate`.
- **Cost:** such an upload now fails, like one without deduplication.
