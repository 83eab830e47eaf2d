# Bug 427: The browser client did not retry truncated headers

- **Found by:** The model tester `client`, with `client-browser-truncated-headers`.
- **Symptom:** `invalid_response` at once for 27 of 50 cut positions. A cut first response gave `mismatch`.
- **Cause:** Without TLS, Chromium passes on a response whose connection closed inside the headers.
- **Fix:** A 206 without a complete `Content-Range`, a status below 100, and a response with neither length nor body whose hash is
  wrong, count as `network`. The retry bypasses the HTTP cache, which may have stored that response.
- **Test:** "retries a response that ends inside its headers" in `web/test/browser.test.ts`.
- **Cost:** Behind a proxy that hides `Content-Range`, a resumed download fails after the retry budget instead of at once.
