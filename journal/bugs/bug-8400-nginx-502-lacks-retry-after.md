# Bug 8400: some refusals of an outage lacked `Retry-After` behind nginx

- **Found by** a tester, at 25a950c9, with `check-tools-nginx-502-lacks-retry-after`.
- **Symptom.** With all nodes and controllers down, 18 of 330 reads got 502 without the header, and 44 of 328 with four workers.
- **Cause.** Since [bug 8291](bug-8291-balancer-pins-blobs-to-a-cut-off-gateway.md), nginx repeats a gateway's 502. With no gateway left it answers itself, but `$upstream_http_retry_after` keeps the discarded answer's value.
- **Fix.** The file looks at the header that it sends.
- **Test.** `TestNginxRecipeKeepsRetryAfterWhenNoGatewayIsLeft`.
- **Cost.** None.
