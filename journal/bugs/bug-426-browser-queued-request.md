# Bug 426: The browser client timed out a queued request

- **Found by:** The model tester `client`, with `client-browser-queued-timeout`.
- **Symptom:** Behind six other downloads of the page, `getBlob` failed with `network` after 60 s.
- **Cause:** The watchdog saw only the module's own requests, and no API says whether a request is queued.
- **Fix:** Browsers have separate connections for requests with and without credentials. If a probe is answered through the other pool, and
  after the abort not through the request's own, the request was queued. It is repeated with twice the timeout, outside the retry budget.
  Waiting without the abort would hang if six lost requests of the module itself filled the pool.
- **Test:** "a request queued behind the page's own downloads does not time out" and "lost requests to a running gateway time out" in
  `web/test/browser.test.ts`, in Chromium only.
- **Cost and limits:** The build shortens internal property names, to keep the module at 26 KB. If the page fills both pools, the request still times out. If the queue ends
  during the last probe (2 s and four round trips), that attempt counts as one failure.
