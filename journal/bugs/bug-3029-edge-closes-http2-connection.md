# Bug 3029: Requests of Chromium failed through the edge over HTTP/2

- **Found by:** The model tester `protocol`, with `protocol-edge-http2-fails-chromium-requests`.
- **Symptom:** A page fetched 18,000 blobs, 400 at a time, without any fault. 5 to 14 failed with `TypeError: Failed to fetch`. `getBlob` hid that by retrying.
- **Cause:** nginx closes a connection after `keepalive_requests`, 1,000 by default. The frames were not captured.
- **Fix:** The public server allows 1,000,000.
- **Test:** `TestEdgeKeepsAnHTTP2ConnectionBeyondAThousandRequests`. The script had no failure in 18,000 requests.
- **Cost and limits:** nginx frees a connection's own allocations less often, which was not measured. It still closes a connection after an hour.
