# Bug 322: A paused first gateway stopped S3

- **Found by:** The model tester `s3`, with `s3-paused-gateway-no-failover`.
- **Symptom:** 18 of 18 reads got 503 while the fallback served the blob.
- **Cause:** The key check's timeout of 5 s ended before the client's stall timeout of 20 s, which selects the next gateway.
- **Fix:** Key checks and reads use a client with a stall timeout of 5 s, and no deadline of their own.
- **Test:** `TestS3LeavesASilentGatewayForItsFallback`.
- **Cost and limits:** Each token's first read waits 5 s, and its first write 20 s.
