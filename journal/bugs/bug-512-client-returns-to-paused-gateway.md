# Bug 512: A stalled download moved the Go client back to a paused gateway

- **Found by:** The model tester `slice`, with `slice-client-returns-to-paused-gateway`.
- **Symptom:** After a failover, 100 of 300 unrelated S3 reads took 5 s.
- **Cause:** The failure of a response's body was attributed to the current URL, not to the one that had opened it.
- **Fix:** A download records its URL, and changes the client's only if they are equal. The script then had 0 of 300.
- **Test:** `TestFailedDownloadFromTheFormerGatewayKeepsTheFallback`.
- **Cost and limits:** None known.
