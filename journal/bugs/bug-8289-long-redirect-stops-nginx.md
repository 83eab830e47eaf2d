# Bug 8289: one long URL per gateway stopped all requests behind nginx

- **Found by** a tester, at 0699451f, with `hunt-clients-nginx-long-redirect-stops-all-reads`.
- **Symptom.** An anonymous `GET /v1/sites/ID?state=` with 4,000 bytes got 502, and then so did every request for 10 s.
- **Cause.** The redirect's `Location` exceeded `proxy_buffer_size`, which nginx counts as a failure of the gateway.
- **Fix.** A buffer of 32 KiB, which holds nginx's longest request line with every byte escaped. nginx's own 502 and 504 have `Retry-After`.
- **Test.** `TestLoadBalancerRecipesSurviveLongRedirectsAndARollingRestart`.
- **Cost.** 28 KiB more for each running request.
