# Bug 8342: a prewarm retried without backoff

- **Found by** a review of the code, at d74b435e.
- **Symptom.** While a prewarmed blob was unavailable, every gateway and edge requested each of its missing chunks every second.
- **Cause.** The interval of the checks for new owners was also the retry delay.
- **Fix.** The delay doubles up to 16 s, with jitter. A new policy or another share of the chunks resets it.
- **Cost.** After a long outage, a prewarm resumes up to 16 s later.
- **Test.** `TestPrewarmRetriesWithBackoffUntilThePolicyChanges`.
