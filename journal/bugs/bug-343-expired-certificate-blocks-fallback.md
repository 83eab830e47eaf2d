# Bug 343: An expired TLS certificate on the first gateway blocked the fallback URLs

- **Found by:** A model, as a lead from reading the code; reproduced by the test below.
- **Symptom:** Every request failed at once with the certificate error, although the next URL worked.
- **Cause:** A failed verification counted as permanent for the whole request, and did not select another URL.
- **Fix:** It selects the next URL, and is permanent once every URL has failed that way. It leaves no write indeterminate.
- **Test:** `TestExpiredTLSCertificateSelectsTheFallback`.
- **Cost and limits:** If the other gateways are down, the request fails after the retry budget instead of at once.
