# Bug 501: S3 reads waited 30 s for a refusal (partly open)

- **Found by:** The model tester `s3`, with `s3-read-hangs`.
- **Symptom:** The gateway answered 503 after 0.8 s, and gimbal-s3 after 31 s without `Retry-After`.
- **Cause:** Reads used the client's default retry budget.
- **Fix:** A read passes a refusal on at once, with `Retry-After`. Only a download that has begun retries for 30 s. A query of the catalog
  times out after 5 s.
- **Test:** `TestS3PassesTheRefusalOfAReadOnWithoutRetries`; `TestS3ResumesADownloadAfterARefusal` guards the retries that remain.
- **Cost and limits:** Clients see refusals that a retry used to hide. Open: a silent gateway delays the refusal by 10 s
  (`TestS3RefusesAReadPromptlyWhenItsOnlyGatewayIsSilent`, expected to fail), and a silent PostgreSQL by 5 s per query. A shorter timeout
  would end healthy reads, because a gateway sends nothing until it has all of a response of up to 10 MiB.
