# Bug 7721: idle connections make `gimbal-s3` refuse new clients

- **Found by** a tester, at d74b435e, with the script `stress-s3-idle-connections-refuse-clients`.
- **Symptom.** With more idle connections than the limit (2,728 in 512 MiB), an idle process answers each new client and `/_healthz` with 503, without `Retry-After`.
- **Cause.** The limit is fasthttp's `Concurrency`, which closes no idle connection and writes its own 503.
- **Fix.** `gimbal-s3` uses the gateway's `connectionSet`. A newcomer replaces a connection that has been idle for 1 s, or else gets 503 with `Retry-After`.
  One that has not finished its header, or whose refused body is being discarded, counts as idle. All 3,000 reads of the script get 200.
- **Cost.** A sixteenth of the connections is reserved for refusals. If those are taken too, a newcomer is closed without a response, as in a gateway.
- **Test.** `TestS3AcceptsANewClientBesideIdleConnections`.
