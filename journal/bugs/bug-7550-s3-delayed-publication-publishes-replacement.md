# Bug 7550: The retry of a delayed publication published a private replacement

- **Found by:** A tester, after d74b435e, with `retest-s3-delayed-publication-publishes-replacement`. The fix of bug 7052 caused it.
- **Symptom:** A proxy delayed boto3's `put-object-acl` by 9 s, and the key was replaced with private content meanwhile. The call got 200, and anyone could read that content.
- **Cause:** The first attempt's old date got 503 instead of 409, and the retry only had to find the write that this attempt had met, which was the replacement.
- **Fix:** After such a refusal, a publication commits only if the retry proves a slow clock. One without an SDK's retry gets 409 at once, as at d74b435e, since its client could repeat a 503 as a new call.
- **Test:** `TestRetryOfADelayedPublicationKeepsAReplacementPrivate`. `TestS3WriteThatArrivesAfterALaterOneOfItsAccessKeyIsRefused` expects 409 again.
- **Cost:** An SDK that corrects its slow clock between the attempts looks delayed, so it gets 409 if another client has written the key within its lag.
