# Bug 8290: the documented restart failed every read behind nginx

- **Found by** a tester, at 0699451f, with `hunt-clients-nginx-rolling-restart-fails-reads`.
- **Symptom.** All requests got 502 for 5.5 s, although a gateway was always ready.
- **Cause.** nginx avoids a server for 10 s after a refused connection, so it still avoided the first gateway when the second stopped.
- **Fix.** `fail_timeout=1s`, which ends within 2 s and so within the next gateway's `drain-delay`.
- **Rejected.** With `max_fails=0`, every read of a paused gateway's blobs would wait 15 s.
- **Test.** `TestLoadBalancerRecipesSurviveLongRedirectsAndARollingRestart`.
- **Cost.** A paused gateway gets one request every 2 s instead of every 11 s.
