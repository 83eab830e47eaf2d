# Bug 5681: by default, S3 and the gateway logged a request under different IDs

- **Symptom.** With `gimbal up`, no line of a gateway had the `X-Amz-Request-Id` of an S3 request.
- **Cause.** A gateway kept `X-Request-Id` only from a `--trusted-proxy`.
- **Fix.** It also keeps that of a service token. S3 now sends its token with public reads too, but without `X-Owner`, so they have the public's rights and share its cache entries.
  Believing every client was rejected: a reader could give all its requests one ID, and spoil the accounting.
- **Tests.** `TestS3LogsTheSentBytesUnderTheRequestIDOfTheGateway`, now without the flag and also on a public bucket, and `TestOnlyAServiceTokenNamesItsRequest`.
