# Bug 3009: A slow upload timed out behind two nginx proxies

- **Found by:** A model, which reproduced a lead on the real programs.
- **Symptom:** boto3 timed out if the store took 75 s. With keep-alive connections between the proxies, an upload of 54 s was committed, but its
  client timed out too, which came with the third fix of bug 351.
- **Cause:** The inner nginx removes `X-Accel-Buffering`, so the outer one forwards only full buffers. The inner one also keeps its connection open
  after what it takes for the body of a 100.
- **Fix:** Each interim response is padded to 8 KiB, and 256 KiB of empty lines follow the final one. Stores of 54, 75 and 165 s then succeeded
  through one, two and three proxies.
- **Test:** `TestS3SlowUploadGetsItsResponsesThroughTwoNginxProxies`.
- **Cost and limits:** Those bytes, only for a store of over 50 s. An outer proxy with larger buffers needs `proxy_buffering off`. No other proxy was
  run.
- **Tried with a mock server:** A second `X-Accel-Buffering`, or `Connection: close`, in the interim response had no effect. A large `Content-Length`
  made nginx close, but RFC 9110 forbids it in a 100.
