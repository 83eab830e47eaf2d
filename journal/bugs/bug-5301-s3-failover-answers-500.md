# Bug 5301: An S3 write got 500 during a failover of PostgreSQL

- **Found by:** A model tester, in 2 of about 2,000 writes of a history with seven failovers.
- **Symptom:** The client got 500 `InternalError`, while the log and the metrics had `ServiceUnavailable`.
- **Cause:** The catalog failed while a grant's reservation was checked. The cluster's client wrapped that error, and versitygw does not unwrap.
- **Fix:** `translateError` returns the S3 error itself.
- **Test:** `TestTranslateErrorUnwrapsAnS3Error`.
