# Bug 291: A publication got a retryable error after a withdrawal

- **Found by:** The model tester `renew`, with `renew-s3-retried-publication-undoes-withdrawal`.
- **Symptom:** A gateway paused for 25 s during a publication, and a withdrawal was acknowledged. The publication got 503, and the retry of aws-cli made the object public.
- **Cause:** After an attempt with an unknown result, the client reports a 404 as `ErrIndeterminate`. The check of bug 4013 covered only an expired reservation.
- **Fix:** A publication whose gateway request fails after the allocation of its reference gets 409 if its object was withdrawn, replaced or deleted meanwhile.
- **Test:** `TestS3PublicationWithAnIndeterminateAttemptIsNotRetryableAfterAWithdrawal`.
- **Cost and limits:** One catalog query per such failure. A publication still gets 503 if it fails before the allocation, or the catalog fails. Its retry is a new request, which follows the withdrawal.
