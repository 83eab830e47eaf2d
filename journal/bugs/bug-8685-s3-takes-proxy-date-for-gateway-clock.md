# Bug 8685: S3 took the date of a proxy's error for a gateway's clock

- **Found by:** A review of the fix for `final-clients-nginx-date-erases-retained-content`, which makes nginx pass the gateways' `Date`.
- **Symptom:** By the code, an SQLite instance behind nginx on its own host has only one clock during an outage of the gateways. If that is days ahead, it expires multipart uploads and claims retained content.
- **Cause:** The second clock was the `Date` of any response, also of the proxy's own 502.
- **Fix:** Only a successful response counts, and the background tasks wait for one.
- **Test:** `TestErrorOfAProxyIsNoReadingOfAGatewayClock`.
- **Cost:** The tasks do not start while the gateways refuse the service token. A proxy that replaces the date of every response still hides the gateways' clocks.
