# Bug 428: `stallTimeoutMs: Infinity` aborted every request

- **Found by:** The model tester `client`, with `client-browser-infinite-stall-timeout`.
- **Symptom:** "no progress for Infinity ms" after 30 ms.
- **Cause:** `setTimeout` treats a delay of 2^31 ms or more as 0.
- **Fix:** Every timer, also that for `Retry-After`, is limited to 2^31 - 1 ms.
- **Test:** "stallTimeoutMs=Infinity does not abort a request" in `web/test/browser.test.ts`.
- **Cost:** None.
