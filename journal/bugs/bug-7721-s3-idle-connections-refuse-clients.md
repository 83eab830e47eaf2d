# Bug 7721 (open): idle connections make `gimbal-s3` refuse new clients

- **Found by** a tester, at d74b435e, with the script `stress-s3-idle-connections-refuse-clients`.
- **Symptom.** With more idle connections than the limit (2,728 in 512 MiB), an idle process answers each new client and `/_healthz` with 503, without `Retry-After`.
- **Cause.** The limit is fasthttp's `Concurrency`, which closes no idle connection and writes its own 503.
- **Possible fix.** Close the longest idle connection, as the gateway's `connectionSet` does.
- **Test.** `TestS3AcceptsANewClientBesideIdleConnections`, an expected failure.
