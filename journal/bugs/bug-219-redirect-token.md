# Bug 219: The token followed a redirect to plain HTTP

- **Found by:** The model tester `service`, with `service-redirect-leaks-token`.
- **Symptom:** A plain HTTP server on another port received the token.
- **Cause:** net/http keeps `Authorization` for any port, scheme or subdomain of the host.
- **Fix:** `CheckRedirect` removes it, also for a caller's `HTTPClient`.
- **Test:** `TestRedirectKeepsTheTokenOnlyWithinTheOrigin`.
- **Cost and limits:** A write redirected to another port or subdomain needs the final URL.
