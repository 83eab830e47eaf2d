# Bug 5702: Behind deploy/nginx.conf, a paused gateway's blobs were unreadable

- **Symptom:** None of its 36 reads had a status after 18 s.
- **Cause:** Reads had the timeout of uploads, 10 minutes.
- **Fix:** They have 15 s, as in HAProxy, and then go to the next gateway. A shorter one would end a running response that waits for the nodes.
- **Test:** `TestLoadBalancerRecipesReadAroundAPausedGateway`.
