# Bug 521: An S3 read waits 5 s for a silent gateway or database

- **Found by:** The model that fixed [bug 501](bug-501-s3-read-hangs.md), which recorded it as a limit.
- **Symptom:** The first gateway is silent, and its fallback works. A read got 200 after 5.1 s. A query of a silent PostgreSQL also waits 5 s.
- **Cause:** A gateway sends nothing until it has all of a response of up to 10 MiB, so a short timeout would end healthy reads.
  The probes of bug 501's fix end a read only if no gateway answers them.
- **Fix:** For a gateway, the Go client now probes the one that a read waits for, and asks the fallback if the probe gets no answer either ([client-routing.md](../design/client-routing.md)).
  `TestS3ReadsFromItsFallbackPromptlyWhenAGatewayIsSilent` passes.
  For the database, a read waits 0.9 s for each lookup of a key, a bucket or an object. Cancelling the query then would never get past a silent first host, whose connect timeout
  is 2 s, so up to ten continue unobserved. Their pings of idle connections take 0.3 s instead of 1 s, so a read behind a firewall that has dropped those succeeded in 0.61 s.
- **Cost:** A read whose lookup takes 0.9 to 5 s gets 503 instead of 200. Each lookup on PostgreSQL starts a goroutine, which was not timed. The page of a listing, which follows the
  lookup of its bucket, can still take 5 s.
- **Tests:** `TestS3RefusesAReadPromptlyWhenPostgreSQLIsSilent`, `TestSlowQueriesAreRefusedAndAFewContinue` and `TestPromptQueriesReachTheSecondHost`.
