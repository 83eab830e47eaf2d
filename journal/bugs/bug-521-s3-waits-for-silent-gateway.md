# Bug 521 (open): An S3 read waits 5 s for a silent gateway or database

- **Found by:** The model that fixed [bug 501](bug-501-s3-read-hangs.md), which recorded it as a limit.
- **Symptom:** The first gateway is silent, and its fallback works. A read got 200 after 5.1 s. A query of a silent PostgreSQL also waits 5 s.
- **Cause:** A gateway sends nothing until it has all of a response of up to 10 MiB, so a short timeout would end healthy reads.
  The probes of bug 501's fix end a read only if no gateway answers them.
- **Fix:** None was built. The probes could move a read to a gateway that answers them, but a busy gateway would then have its reads repeated at the others.
- **Expected failure:** `TestS3ReadsFromItsFallbackPromptlyWhenAGatewayIsSilent`.
