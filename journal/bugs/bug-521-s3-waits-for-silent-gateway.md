# Bug 521 (open): An S3 read waits 5 s for a silent gateway or database

- **Found by:** The model that fixed [bug 501](bug-501-s3-read-hangs.md), which recorded it as a limit.
- **Symptom:** The first gateway is silent, and its fallback works. A read got 200 after 5.1 s. A query of a silent PostgreSQL also waits 5 s.
- **Cause:** A gateway sends nothing until it has all of a response of up to 10 MiB, so a short timeout would end healthy reads.
  The probes of bug 501's fix end a read only if no gateway answers them.
- **Fix:** For a gateway, the Go client now probes the one that a read waits for, and asks the fallback if the probe gets no answer either ([client-routing.md](../design/client-routing.md)).
  `TestS3ReadsFromItsFallbackPromptlyWhenAGatewayIsSilent` passes. Nothing was built for the database.
- **Expected failure:** `TestS3RefusesAReadPromptlyWhenPostgreSQLIsSilent`.
