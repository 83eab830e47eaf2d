# Bug 501: S3 reads waited 30 s for a refusal (partly open)

- **Found by:** The model tester `s3`, with `s3-read-hangs`.
- **Symptom:** The gateway answered 503 after 0.8 s, and gimbal-s3 after 31 s without `Retry-After`.
- **Cause:** Reads used the client's default retry budget.
- **Fix:** A read passes a refusal on at once, with `Retry-After`. Only a download that has begun retries for 30 s. A query of the catalog
  times out after 5 s. A gateway sends nothing until it has all of a response of up to 10 MiB, so a short timeout would end healthy reads.
  Instead, a read that has waited 0.2 s probes `/healthz` of all gateways, and is refused if none answers in 0.7 s.
- **Test:** `TestS3PassesTheRefusalOfAReadOnWithoutRetries` and `TestS3RefusesAReadPromptlyWhenItsOnlyGatewayIsSilent`.
  `TestS3ResumesADownloadAfterARefusal` and `TestS3WaitsForASlowGatewayThatIsNotSilent` guard the waits that remain.
- **Cost and limits:** Clients see refusals that a retry used to hide. Open: the check of an access key allows its probe 2 s, because its
  failure also refuses writes (`TestS3RefusesASignedReadPromptlyWhenItsKeyCheckGetsNoAnswer`, expected to fail). A silent gateway that has a
  working fallback delays a read by 5 s, and a silent PostgreSQL by 5 s per query.
  Reopened by the fix of bug 354: in overload, up to 128 reads wait 30 s again (`TestS3AnswersAReadPromptlyInOverload`, expected to fail).
